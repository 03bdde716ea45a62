# Moving shards between full caches

**Decision.** A handoff carries the cells in use with their idle times, and a full target evicts colder cells for them. If a fleet stores
more than its memory, nothing is prefetched, and a shard that arrives without its cells in use is read once in wide ranges.

## Problem

Three nodes with 36 MiB each stored three times that. The cells in use filled a fifth of the memory, and got 1,200 requests/s. The store allowed
200 reads/s. A deploy had a p99 of 16 s with 5,830 refusals on 60a4fa4, and 5.0 s with 540 refusals just before this change. The steady p99 was 206 ms.

Each drain moves 1,200 cells in use. Loaded singly from up to three layers, they need up to 18 s of the store's reads.

## Causes

`FullCacheTest` has two nodes in the same state, in virtual time. 240 cells in use change their owner. Each row removes one change from the final code.

| Without | Result | With it |
| --- | --- | --- |
| The target evicts colder cells. It reserved only its free bytes, which are about none | 172 loads after a drain | 0 |
| Cells keep their idle time. A received cell counted as never used, so it was the first to be evicted | 143 loads | 0 |
| No prefetch and no wide load if the fleet's cells exceed its memory. A new node has spare memory, and filled it with unused cells | 8 ranges read by a joining node | 0 |
| `ShardWarmer` | 457 GETs after a crash | 122 |

Neither of the first two suffices alone. Only the first had been suspected.

The evictor also sampled whole shards, and evicted up to half of a sample. A shard that has just arrived holds only cells in use, so a large one could
be the entire sample. It now samples every shard in proportion. That was found by reading, and not measured.

Checkpoints did wait behind loads, because they included a merge. They no longer read anything ([layer format](layer-format.md)).

## Options

| Question | Option | Verdict |
| --- | --- | --- |
| What the target admits | All that the source offers | It evicts before the cells arrive, so cold incoming cells would displace its own hot ones |
| | An exact profile of its cells | It would visit every resident cell on the event loop, for each offer |
| | **Bytes by idle time, in powers of two, against a sample of 2,000 cells** | Computed only if the shard does not fit in the free bytes |
| Unused cells | Never send them | A fleet that fits in memory would reload its rarely used cells after each deploy |
| | **Send them only if the whole shard is resident** | The target then needs no load at all |
| Cells in use after a crash | A filter of them in the ownership record | About 25 KB with each checkpoint, and a shard that is only read writes none |
| | Only the cells of the recovered changes | Those are none just after a checkpoint |
| | **Read the shard once if that costs at most 512 KiB per expected miss** | Expected are the recovered changes, and the misses of the first 5 s. A shard of 1 GiB needs 2,000, so it normally loads singly |

The date of a cell's latest idempotency record gives a loaded cell its idle time, so eviction keeps the recently written ones.

## Results

The same deploy had a p99 of 134 ms and no refusal, against a steady 87 ms, and its slowest request took 368 ms. That is one run. Commits had become faster meanwhile,
so compare the ratios: 1.5, against 24 before.

`bench --workload full-cache` has 600 MB on three nodes with about 50 MB each, and 375 reads/s. One run:

| Step | Write p99 / p99.9, ms | Refusals |
| --- | --- | --- |
| Steady | 87 / 97 | 0 |
| Deploy | 134 / 186 | 0 |
| SIGKILL of the node with the most cells | 4,330 / 5,685 | 11, and 137 requests to the dead node |

**The crash is still slow.** One survivor claimed 20 shards, about 190 MB. Large loads may have only 8 MiB in flight at that memory limit, so they run nearly one at a time, and single
loads meanwhile use up the store's reads. Latency was normal after 19 s, which includes the return of the node. In a large fleet each survivor claims at most one shard.

`ShardWarmer` gains less here than in virtual time. Two runs with one seed had the SIGKILL directly after the warm-up, and no refusal by a live node:

| | Write p99 / p99.9, ms | Abnormal latency | GETs of layers; bytes |
| --- | --- | --- | --- |
| Single loads only | 1,903 / 3,174 | 11.75 s, until the step ended | 1,839; 185 MB |
| With `ShardWarmer` | 1,768 / 2,505 | 5.5 s, also at the step's end | 1,892; 345 MB |

So it halved the abnormal time, but saved no GET within those 13 s.

In steady state, nothing is added to a request. A full node's evictor samples up to three times per tick instead of once, if it lags. That cost was not measured.

### The crash, a second time

Two runs with one seed, 25 s after the load began. In the second, the GETs correspond to about 5 s at the store's limit.

| | Write p99 / slowest request, ms | GETs of layers; bytes |
| --- | --- | --- |
| As above | 4,074 / 6,128 | Not compared |
| A wide read keeps only the cells with a recent command, two run at once, and the shard with the most misses per byte goes first | 3,740 / 5,407 | 1,739; 346 MB |

The guess was that evicting the dormant cells slowed the wide reads. Removing that gained little. The slowest writes spent 3.8 of their 5.0 s waiting for a load, and the GETs showed why: hundreds of single
loads were queued, and each read its cell although a wide read had loaded it meanwhile. A queued load now checks that, and a wide read also keeps the cells for which requests wait.

With 100 reads/s in virtual time, that reduced the GETs from 172 to 109, and the backlog from 4.9 to 4.0 s. **It has not run on real processes.** If it is not enough, misses should wait for the wide read
while the store throttles.

`FullCacheTest` had allowed 240 GETs for one moment of the crash, and once needed 465: the dormant cells of eight wide reads had probably displaced those in use. It now allows 160 at three moments,
and requires every cell in use to be resident afterwards.

## Checkpoints, oldest first

With 683 shards per node, more checkpoints were due than the six slots could write. The largest went first, so a quiet shard never got one, and retained the
log until 92,395 commands had been refused. The oldest now goes first, unless the backlog exceeds its target while the log is short.

Sorting by the first uncheckpointed sequence number was the first idea. A shard with only inline changes or a due purge has none, and would starve instead. The order
is by the time at which a shard became dirty.

The interval is the fleet's shard count / 100 seconds, from 30 to 300 s, and never shorter than the fleet's size already made it. A shard with a deletion keeps the short
interval, because erasure has a time limit. The run with 683 shards was not repeated. `CheckpointOrderTest` has the starvation in virtual time.

## A hot shard's key filters

The hottest cell has 460 MB of filters after a day. Their load was timed in virtual time, with 704 indexes, a store of 20-150 ms and no limit on bandwidth:

| | Before | Now |
| --- | --- | --- |
| Handoff | 3.3 s longer, before the freeze, so no request waits | The same |
| Claim: keyed commands of the hot cell | 3.3 s | 3.3 s |
| Claim: keyed commands of other cells in its shard | 3.3 s | 0.15 s |

Queries and commands without a client's key never wait. Another cell needs one file of each run, and now reads those first.

The hot cell needs all filters. Without them each command costs about 15 GETs, which is 35,000 a second. The 3.3 s come from the 12 MiB that may be in flight, and
1 Gbit/s needs 3.7 s anyway. A larger window would help only on faster links, and would delay the node's commits on that one. So that cell misses the target of 0.6 s after a crash.
Meeting it needs a standby that keeps the filters.

## Distant alarms

The index of wakeups kept 200 bytes for every cell that it had seen, which tends to 370 MB per node if each of 100 million carts has an expiry. It now drops the entries beyond
10 minutes of cells that are neither resident nor changed since their checkpoint. Each 256th of a shard remembers the earliest dropped date, and is scanned again then.

Scanning whenever a block's handle is due was rejected. A handle stays due after its alarm was moved, so such blocks would be read again and again until a merge.

In `WakeupBacklogTest`, 6,000 cells on a node with 4 MiB had an index of 1.25 MB, and now have less than 0.6 MB. The resident cells keep their entries.
