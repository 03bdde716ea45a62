# The fault suite on 0.4.0

`bin/test-faults all` had never run with its deadlines on the paired commits. It has 68 methods. **It still has no whole run:** two partial ones gave a verdict on 27 methods,
on a machine that was short of CPU time. No history had a lost write or a wrong answer. Many deadlines were missed, and no run on an idle machine shows that they hold.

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

## In CI

CI's 26 methods ran at eb49cd6f, for safety only: 24 passed. Both failures were races in a test's setup, on a slow machine.

| Failed | Cause |
| --- | --- |
| `JoinScenarios` | The node joined without growing its heap, so the test waited in vain. Either the heap was large enough or no peer had reported its cells; the log does not say which |
| `CopyScenarios` | Two ledgers were empty in the copy. It had only 20 writes to 12 random cells, for which chance predicts 2.3 empty ones |

A later run of CI, at 295e568a and about 50% steal, failed `ClockScenarios`: a cell's time was 5,287 ms after its request's end, against a limit of 5,000. No alarm was early. Two nodes of that scenario have monotonic clocks at ten times the
speed, so a stall of half a second between a `Date` header and its use explains it. That is by reading: I did not find out whether the header's interval or the median of the wall clocks was ahead. Neither the test nor the product
was changed, and it is [KI-36](bugs/wakeups/fast-clock-time-ahead.md).

## Second run, on the release candidate

Two fleets ran d298c63f on the same 12 cores for 38 minutes, mostly beside the mutation check. The load average was 35-200, and the steal 42-56%. The two fixed tests of CI came first, and then
mostly scenarios that had never run. Of methods with variants, single ones were selected. **Of 18 scenarios, 11 passed and 7 failed.**

| Failed | Check | Cause |
| --- | --- | --- |
| `JoinScenarios` | Service 21.0 s after the loss of all peers, and 13.5 s after the final restart | As in the first run; these logs were not read |
| `UpgradeScenarios#finalizesWithoutFailover` | Service 13.4 s after the final restart | Probably the backlog; not traced |
| `StagingScenarios#conservesMoneyInBackupsDuringCrashes` | Service 28.6 s after the restart; answers after 12 s; a transfer 1.6 s past its retry timeout | The backlog of a planned outage of three minutes. The scenario ended before it checked the backups, and **one cell was undecided** |
| `survivesWrongMonotonicRate`, stopped clock of the log's writer | 11.2 s without service | No vote fenced it. Its lease expired after about 7 s, probably the longer expiry for a congested store. The recovery took 2.6 s |
| The same, ten times too fast | 14.4 s without service | The node kept its lease and its shards, while it refused requests as overloaded and its store requests timed out. Its timeouts are a tenth as long |
| `survivesCutFromPeers`, inbound connections of the log's writer | 10.4 s without service | The vote came about 10 s after the cut, and the claims 1.5 s later. I did not find out why the vote was late |
| `dropsCommandsThatWaitedThroughLongPause` | 26 lost connections | The resumed node closed its connections, as it must, but after 1.8 s. The checker allows 1 s. No waiting command was applied |

These passed: `CopyScenarios`; `CorruptionScenarios` with the ownership record and the layer; `DeletionScenarios`; `runsConcurrentDuplicatesOnceOnHotCell`; `restoresCellOnceUnderWritesAndCrashes`;
`survivesLogWriterFaultsDuringUpgradeAndRollback`; `keepsLeaseThroughShortPauses`; `survivesWrongWallClock` with the log's writer an hour ahead; and `survivesCutFromPeers` with all traffic or the sent bytes of that writer.

The first run's other failures were not repeated.

## Without a verdict in either run

| Class | Methods or variants |
| --- | --- |
| `AlarmScenarios` | `keepsAlarmsWhileRollbackRemovesTheirCellType`, stopped |
| `CrashScenarios` | `deduplicatesForTwoMinutes…`; `recoversCellWith100000Writes` and `recoversCellOf30Mib…`, stopped |
| `DrainScenarios` | `drainsBackToBackOnThrottledStore` |
| `MemoryScenarios` | `…ThroughScaleOutAndDeploys` |
| `OverloadScenarios` | Its only method |
| `SharedLogScenarios` | `keepsWritesOfSeveralBusyLogs` |
| `StagingScenarios` | `conservesMoneyInBackupsDuringDeploy`, `…InBackupThatWasPaused`, `…InBackupToFailingStore`, `exportsAcknowledgedWrites…`, `restoresCellOnce…BeforeFinalization` |
| `StoreScenarios` | `survivesLongOutage` |
| `TakeoverScenarios` | `keepsOneOrderWhileSlowNodeIsEvacuated` |
| `UpgradeScenarios` | `rollsBackHalfwayThroughUpgrade`, `rollsBackAfterCrashOfAllUpgradedNodes` |
| `ZombieScenarios` | The other 6 variants of `survivesCutFromPeers`, 4 of `survivesWrongMonotonicRate` and 3 of `survivesWrongWallClock` |
| Those tagged `ci` | All 24 methods other than those of `JoinScenarios` and `CopyScenarios`. They ran only in CI, without most deadlines |
| `SoakScenarios` | It is not part of `all` |

## Changed tests

A second model wrote the third change. It read the others, and found each at least as strict.

| Change | Reason |
| --- | --- |
| Only the incarnations that `accept-loss` reports may lose their lease, up to the runbook's number | The scenario forbade a documented effect |
| A probe that cannot create its socket counts as not sent | No node is involved in that failure |
| A cell that `accept-loss` does not name must have exactly its version, and one that had failed also its state | Any cell at version 0 passed |
| `JoinScenarios` repeats a start that skips the heap growth, up to five starts. No run has needed that yet | A node need not grow its heap |
| `CopyScenarios` waits for a write to every ledger, and the copy must have each version that was read before it | It assumed those writes after 5 s |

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
