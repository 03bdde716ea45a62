# A ring of overwritten keys instead of segments

**Decision.** [Paired commits](paired-commits.md) stay. The ring was built in afc63955 and removed in adfa5874. It is as fast on the main job, uploads about 1.8 times
the bytes there, and slows the takeover of a writer. It is 10-20% faster where the store's write limit binds.

## Problem

A segment must be deleted later, and each deleted key counts against the store's write limit. So a third of a log's writes commit nothing. A ring overwrites its keys instead.
To detect what 60a4fa4 detects, it needs one copy under each of two prefixes.

## What was built

A first sketch had 256 slots with their own window, headers and sealing. This is a smaller design with the same requests:

- A second set of 48 marks lies under `ring/`. A batch commits once a mark under `marks/` covers it, and either a segment or a mark of the ring.
- Segments follow every 32-50 ms, and only keep the marks small. Each mark holds all that no segment has confirmed, which is where the further bytes come from.
- Seals no longer stop a commit. So a sealer also rewrites each mark of the ring, which invalidates the writer's ETags. That adds two round trips.
- A writer uses a new set only after a read barrier that began once its lease listed the set. A sealer that missed the set has therefore stopped it.

It passed the tests of takeovers and of delayed marks, and failed four tests that assume a segment per batch. It had no Spin model and no sweep of late objects.

## Comparison

Writes in ms, against its parent ffd2bc09.

| Run | Paired: p50 / p99 / p99.9 | Ring |
| --- | --- | --- |
| `tenth`'s deploy on 32 cores, three alternating runs | 53-54 / 83-85 / 96-100 | 53 / 82 / 95-98 |
| - Billed writes/s; MB/s uploaded after the deploy | 794-799; 16-18 | 834-837; 30-31 |
| - The slowest write after a kill of the writer | 1,150; 1,200; 2,251 | 1,517; 1,802; 2,427 |
| `throttled`, simulated: 60 nodes at a tenth of the rate, 500 store writes/s, steady | 91 / 151 / 167 | 82 / 132 / 148 |
| - Its deploy | 99 / 203 / 320 | 89 / 161 / 233 |
| - Its deploy, six nodes at once | 119 / 699 / 1,187 | 104 / 237 / 337 |
| `growth`, simulated: 600 nodes at 20 requests/s each, the first 10 s | 85 / 136 / 152 | 79 / 138 / 169 |
| - The next 10 s | 85 / 135 / 149 | 76 / 122 / 134 |

Each simulation is one seed. In `growth` the ring's logs got a fifth more PUTs, which its saved deletes pay for. No deploy of that size was simulated with it.

**Wrong guess.** I had calculated a gain of 8% on a throttled store, from the saved deletes. In the deploy it was 21% at p99. I did not trace the rest; a commit has
three streams of PUTs there, of which it needs two.

## Why it was removed

The writer's link and CPU limit the main job, not the store's writes ([log-bytes.md](log-bytes.md), [writer-load.md](writer-load.md)), and the ring costs more of both.
Its other purpose, [surviving a damaged segment](damaged-segments.md), needed no ring.

It could be switched on only while the store throttles. A takeover would then have a second way of sealing, which would run rarely, and just when the store is slowest.
S3 raises its limit under sustained load, so few users would choose that. **The price is `throttled`'s target:** paired commits have a simulated p99 of 196-203 ms against 200.
