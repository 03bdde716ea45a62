# The store's writes at 600 and 1,000 nodes

**Problem.** By calculation, 1,000 nodes at 500,000 requests/s needed 4,330 writes a second, and the store allows 3,500. The target is 2,800.

**Decision.** Above 200 nodes a lease declares an extension of 3 s and carries the roll-up. The shared logs get what remains of the budget. All
figures here are simulated or calculated, and each simulation ran once.

## How the load was scaled

A simulated second of 1,000 nodes takes about 30 s of CPU time at 10 requests/s per node, so neither the full load nor the 10 minutes until merges
reach their steady state were affordable. `simulator/scale --rate` scales the byte limits of logs, checkpoints and key files with the rate, so the
fleet writes as often as at 500. Its commands now have idempotency keys.

| Writes/s at 1,000 nodes | Simulated, 32-48 s after the load began | Steady state, calculated from that |
| --- | --- | --- |
| Leases | 258 | 258 |
| Roll-ups, their version marks and deletes | 252 | 378 |
| Segments, marks and deletes | 1,219, with a backlog of deletes | 1,025 |
| Checkpoints, key files, merges and deletes | 292, for 92 checkpoints | 730, for 100 |
| Sweeps | 0 | 20 |
| **Total** | **2,022** | **2,410** |

A checkpoint costs 7.3 writes in the steady state. That is from 30 minutes of four nodes with `--checkpoint-seconds 163`, on uniformly written
cells. Hot shards reach their byte limit sooner, which can add up to 75 checkpoints a second. The same calculation gives 2,500 for 600 nodes.

## What each change saves at 1,000 nodes

| Change | Writes/s | Its cost |
| --- | --- | --- |
| A renewal every 4 s | 750 | What waits for a lease takes 3 s longer |
| A roll-up at every second renewal, above 700 nodes | 375 | A writer retains records for up to 9 s |
| 333 segments a second instead of 555 | 670 | Write p50 / p99 is 112 / 169 ms |
| Twice the bytes per checkpoint | 390 | A claim or handoff carries up to 2 MiB |
| The first checkpoints are spread over their interval | None on average | Without it, 72% of the shards came due together 163 s after a restart |

The fourth was a surprise. At full load a shard reached 1 MiB after 107 s, so the longer interval of a large fleet had little effect.

## The extension

| Option | Outcome |
| --- | --- |
| A TTL of three intervals, 12 s | Not built. The slack is for the store's latency, which does not grow with the interval |
| Each node derives the TTL from its member count | Not built. Nodes disagree on that count, most of all during a restart |
| Each version of the lease declares its extension | Chosen: 6 s. `spec/lease_extension.pml` models it |

A lease is still compared with its version mark from an age of 3 s on, so the window for a put-back lease is unchanged. That and the next point cost 500 reads a second.

What went wrong, with the rules of a large fleet in the fault simulator:

- An idle node's store date would go stale between two renewals, so it now reads its lease halfway. My first fix renewed early instead. A node whose clock had stopped then
  kept renewing, and 3 of 120 seeds found its cells unavailable for 30 s.
- After all machines were lost, a new node found itself isolated before the old leases had expired, and released its shards. That delay now includes the extension.
- The simulator's limit of 10 s for such a restart is 13 s in those seeds.

Then 660 seeds passed, in four modes and with a copied bucket. The mutation `ignore-lease-extension` is found by seed 18.

One batch that a client had sent to its standby held that log's floor for 30 s, since the timeout grew with the fleet. It is now at most 10 s.

## Latency at 600 nodes

A deploy of 90 of 600 nodes, 30 at once and at 10 requests/s per node, had a write p50 / p99 / p99.9 of 84 / 131 / 145 ms and no refusal. Sixty nodes at 100 requests/s
each had 55 / 82 / 92. **So p99 is 1.6 times as high, against a target of 1.5**, and p99.9 is 1.6 times, against 3. The deploy adds nothing: the cause is that six logs
share 481 segments a second. To include the wait for a batch, eight nodes ran at the full rate with the intervals of each design:

| Logs | Segment; batch interval, ms | Write p50 / p99 / p99.9 | A writer uploads, calculated |
| --- | --- | --- | --- |
| 60 nodes: 1 | 2.7; 4.8 | 56 / 84 / 92 | 120 MB/s |
| 600 nodes: **6** | 12.5; 8 | 87 / 135 / 147 | 60 MB/s |
| 4 | 8.3; 12 | 80 / 126 / 143 | 125 MB/s |
| 3 | 6.2; 16 | 74 / 114 / 125 | 195 MB/s |

Three logs would meet the target. I kept six, because [real machines](where-time-goes.md) did not even carry 120 MB/s. From the fourth log on, each takes twice the bytes,
or the full load would open ten.
