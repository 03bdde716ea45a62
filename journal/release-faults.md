# The fault suite on 0.4.0

`bin/test-faults all` had never run with its deadlines on the paired commits. It has 68 methods. **The first run is not complete,** and its machine was short of CPU time.

## First run

Three fleets shared 12 of a virtual machine's 32 cores, while builds and other tests used the rest. The load average was 70-150, and the host took 22-49% of the CPU time
(steal, the mean during each method). A fleet thus had 2-3 real cores, where it needs four while its nodes start. The first 11 methods ran at b5a34c76. The others ran at 4c266df2 with the test changes below.

In 40 minutes **15 methods finished: 7 passed and 8 failed.** Of their 31 scenarios, 20 passed. No history had a lost write or a wrong answer.

| Failed | Check | Cause |
| --- | --- | --- |
| `CorruptionScenarios`, ownership record and layer. The other 8 kinds passed | 12 and 3 leases lost | **The test.** `accept-loss` fences those nodes, as the runbook says |
| `DrainScenarios#drainsAllNodesAtOnce…`, both variants | Service 26.6 and 21.5 s after the join; answers after up to 11.8 s | The backlog, KI-17. In the first, all shards were claimed 2.2 s after the last join |
| The same, second variant | 25 lost connections | **The test.** Its JVM had reached 20,000 file descriptors, and counted a probe without a socket as dropped |
| `TakeoverScenarios#keepsOneOrderThroughBrokenLinks` | Service 17.5 s after its final restart. Nobody was fenced during the cuts | The backlog. All shards were claimed after 2.8 s |
| `TakeoverScenarios#keepsLargeWrites…` | The same, 21.2 s | The backlog. The claims took about 5 s |
| `AlarmScenarios#firesAlarmsAfterLossOfAllNodes` | The same, 15.7 s | The backlog. The claims took about 4 s, and the nodes then refused 2,000-5,000 attempts a second for lack of CPU time |
| `JoinScenarios` | Service 20.2 s after the loss of all peers, and 14.7 s after the final restart | KI-19. Counted from its join, the node fenced both peers after 2 s, had recovered their logs after 8.6 s, and had claimed their shards after about 11 s |
| `ZombieScenarios#survivesPause`, 1 s and 5 s of an owner. The other 3 passed | Not fenced; service after 10.07 s | KI-20. No vote fenced the node. After the 5 s, its lease's expiry did, and the recovery took 2 s more |
| `MemoryScenarios#…ThroughDeployAndCrash`, 60,000 cells | 3 answers after 10.0-10.2 s | They came right after the preload and before any fault, at 37% steal and while the nodes refused requests for lack of CPU time |

These passed: `MemoryScenarios` with 120,000 cells, `keepsWritesThroughPausesOfWriterAndStandby`, `keepsWritesThroughCrashesDuringHedges`, `keepsOneOrderThroughShortPauses`, `keepsPromisesOnMinio`,
`deploysAndRecoversOnFailingStore`, `firesAlarmsOfEvictedCells` and `recoversFromLossOfZoneDuringDeploy`.

Three more were stopped without a verdict. One of them, `recoversCellOf30Mib…`, had already missed a deadline: its cell returned 12.7 s after a crash, at 47% steal.

- **`accept-loss` ran on real processes for the first time,** nine times. After a lost ownership record or layer, it named as many cells as had failed. After a lost roll-up, every cell had its latest state.
- A deleted, truncated or altered segment cost no cell, also if it was the last one.
- The start and preload of 120,000 cells took 472 s, and those of 60,000 took 269 s. The [earlier 844 s](one-machine-runs.md#the-whole-fault-suite) did not recur.
- I suspected the recovery of the new, denser logs for the slow restarts. The timelines show that most of the time passes after the claims. Nothing in the runtime was changed for these misses, because no gain could have been measured at this steal.

## Changed tests

A model that had not written the first two changes found them as strict, and wrote the third.

| Change | Reason |
| --- | --- |
| Only the incarnations that `accept-loss` reports may lose their lease, up to the runbook's number | The scenario forbade a documented effect |
| A probe that cannot create its socket counts as not sent | No node is involved in that failure |
| A cell that `accept-loss` does not name must have exactly its version, and one that had failed also its state | Any cell at version 0 passed |

## Coverage of the newer faults

| Fault | In `bench` | In CI |
| --- | --- | --- |
| Deploy with full caches | The workload `full-cache`, with `deploy` | The simulator's deploys with a small memory limit; `FullCacheTest` |
| Large cells | The workload `large-cells` | The simulator's small blocks and memory limit, with mutations of the paging; `PagedCellTest` |
| Noisy cell | `noisy` | `NoisyCellScenarios` |
| Overload | `rate` | The same scenario's burst, for safety only; `RetryBacklogTest` |
| Broken link | `cut-link` | `BROKEN_LINK`; `PartialFailureTest` |
| Store outage | `outage` | `STORE_OUTAGE`; `StoreScenarios#survivesShortOutages` |
| Throttled store | `throttle` | `STORE_THROTTLE` |
| Loss of a zone | `lose-zone`, which was missing | `ZoneTest`. `recoversFromLossOfZoneDuringDeploy` is new, and runs outside CI |

`keepsOneOrderThroughBrokenLinks` stays outside CI. It has not passed three times, and its JVM reached 15,000 of 20,000 file descriptors.
