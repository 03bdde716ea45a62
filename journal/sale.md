# The workload sale: 100 million cells through a deploy

**Result.** In simulation, 60 nodes with 1 TB meet every target of `sale` for warm and cold cells. The hot cell and the subscriptions are not part of that simulation.
A node now loads 128 cells at once instead of 32. **Neither `sale` nor `sale-three` has run at full size on real processes.**

## How it was measured

`bench --workload sale` needs 60 machines and a store with 1.1 TB, and **has not been run.** Three measurements replace it.

| Measurement | Real | Absent |
| --- | --- | --- |
| `simulator/sale`, **simulated** | 60 production nodes; the store's latency and limits; 1,024 shards, 139,000 cell files and their indexes; the rates of warm, dormant and new cells | CPU time and bandwidth; the hot cell, subscriptions and deletions. Warm cells are counters, and a key file has one entry |
| `bench --workload sale-three`, real processes, scaled down | All kinds of traffic, and stored keys | The size of the fleet, and most of the data and the rates |
| `CompactionBenchmark`, **simulated** | One shard's flushes and merges for a day, with the production classes, times 1,024 | The oldest run is only a handle, so its daily rewrite counts as 1 GB. Key files |

Two cheaper simulations were rejected. With smaller cells, all data fits in memory and is prefetched, so no cell is cold. With fewer cells, the changes of a few minutes
outweigh the oldest run, which is then merged again and again. The simulated store therefore computes each block and index when it is read.

## Simulated, 60 nodes

Latencies are in ms, and each column is one run. No request was refused, and every reply was right.

| | Target | Full rate, 6 nodes restarted | An eighth of the warm rate and a seventh of the warm cells, all 60 restarted |
| --- | --- | --- | --- |
| Deploy, warm cells: write p99 / p99.9 | 130 / 250 | 90 / 102 | 83 / 94 |
| Deploy, dormant cells | 400 / 800 | 222 / 238 | 216 / 230 |
| Deploy, new cells | 400 / 800 | 90 / 101 | 84 / 94 |
| Slowest request of the deploy | | 354 | 388 |
| Longest time from SIGTERM to exit | 10 s | 1.9 s | 2.0 s |
| Slowest request after a crash | 2,000 | 818 | 985 |

Two further crashes took 926 and 788 ms. The victims were not chosen to write a shared log. The drains are optimistic: a real one also transfers the cells of the last 17 minutes,
about 400 MB, and the target reads 80 MB of key filters.

The steady phase read 1.05 layer blocks per dormant cell, and so nothing measurable for its 500 new cells per second. That figure depends on the 5% of cells with a change in a second run.
A cell that was changed since the last merge of its shard's oldest run costs one more GET for each run that has such a change.

At the full rate the store had 2,000 writes/s and 3,460 reads/s during the deploy, of its 3,500 and 5,500.

**Layers written:** 40.7 MB/s over a day with an erasure period of a day: 7.5 in flushes, 21.4 in merges and 11.9 in purges. A shard had 6.4 runs on average.
A run of minutes shows only 3-6 MB/s, because it has no large merge. With the default period, 15 deletions/s would add about 130 MB/s, by calculation.

## Bottlenecks

**Only 32 loads were in flight.** That is 375 GETs/s per node. After a crash each cell in use needs about three: an index, a block of the oldest run and one of a newer run.
Sixty nodes divide that among 17 claimers, so it did not show there. With three simulated nodes, 64 GB and a store of 5,500 reads/s:

| GETs in flight | Slowest request after a crash | Refusals |
| --- | --- | --- |
| 32, directly after a deploy | 53 s | 10,805 |
| 32 | 17.5 s | 829 |
| **128** | **1.1 s** | 0 |

I first took the 53 s for a collapse by retries. But a retry joins the load in progress, and the queue only drained at its fixed rate. The congestion window and the adaptive rate limit still bound the loads on a slow or throttled store.

**Every miss visited all layers.** A node with 17 GB has 2,300. Each miss summed their sizes and tested their ranges, and a timer did so ten times a second. That was 11 of 12 stack samples of the simulation.
`LayerRuns` now has the sums and finds a hash by binary search in each run. Its gain in CPU time was not measured on real processes.

**A split counted keys twice.** Three real nodes started on one shard with 243 million keys, and split it before its filters were loaded. They then refused new keys for more than 90 s, until
the run gave up. That was a [known limit](idempotency-keys.md#independent-check), which had only been seen with 20,000 keys. It has been fixed since, but that run was not repeated.

## Real processes

`sale-three` was scaled down to 700,000 dormant cells in 7.7 GB, 5,000 warm cells at 900 requests/s, a hot cell at 2,000, 200 subscriptions and a memory limit of 768 MiB. Three nodes, the
store and the generator shared eight cores. This one run precedes both fixes. Every answer was right.

| Write p99 / p99.9 | Warm cells | Cold cells | The hot cell | Refusals |
| --- | --- | --- | --- | --- |
| Steady | 90 / 105 | 218 / 234 | 92 / 100 | 0 |
| Deploy; longest drain 1.5 s | 199 / 267 | 327 / 508 | 198 / 236 | 0 |
| SIGKILL; served again after 3.8 s | 2,712 / 3,467 | 2,827 / 3,677 | 2,624 / 2,773 | 4,626 by live nodes |

In the deploy, new JVMs on the shared cores were on the path of 90% of the slowest 1% of warm writes, and loads took 1.6 ms of their 228. After the SIGKILL, the slowest spent 1.4 s in the recovery and 1.8 s in their loads.

## Conversion under load

Three nodes of 60a4fa4 ran on 180,000 seeded cells of format 1, 2.0 GB, with 1,160 requests/s. They were upgraded one by one and finalized. One was killed 15 s later, during the conversion, and a second deploy followed.
The nodes wrote 1.8 GB of cell files in those 15 s, and 0.4 GB afterwards. Write p99 was 256 ms meanwhile, against 96 at the end. No live node refused a request, and 128,628 operations and all cold cells
had the right answers, also after a crash of all nodes. An earlier run with 2.9 GB reached its time limit during the read-back, and so has no verdict.
