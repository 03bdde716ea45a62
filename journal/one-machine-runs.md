# Large runs on one machine

These runs check the promises, not speed. Each ran once, beside other tests on a machine of 32 cores with a load average of 60-130.

| Workload | Commit, cores | Steps | Result |
| --- | --- | --- | --- |
| `rumbold`: 60 nodes, 400,000 cells, 2,000 requests/s, nodes with the first-tier compiler only | 454ea96, 17 | Deploy, kill, pause | No violation in 2,518,930 operations. The deploy took 558 s with no refusal, and its longest drain 5.6 s |
| The same again | 3d57e7c, 17 | Deploy, kill, pause, crash of all | No violation in 2,557,377 operations. The deploy took 576 s with no refusal, and its longest drain 2.4 s. One healthy node was fenced after the kill |
| `memory`: 12 nodes filled to 95%, 1,200 requests/s | ab7449d, 8 | Deploy, kill, pause | No violation in 511,760 operations, so no late answer. No refusal in the deploy; longest drain 3.7 s |
| `dense`: 3 nodes, 400,000 cells, 3,000 requests/s | 9af619e, 8 | Deploy | No violation in 1,594,843 operations. No refusal; longest drain 9.8 s |
| Simulator: 200 nodes, 1,000 requests/s | ab7449d | Crash of all, then of a third | No wrong reply or false fence. After the crash of all, service returned after 38 s, with 17,946 retryable errors. That of a third had no error, and its slowest write took 1.9 s |

The rates are 7-20% of those of the workloads, so these runs say nothing about the full rates.

**Healthy nodes were fenced** twice in the first run of the 60: during the preload, and 1 s after the kill, each time by a vote that found the node unresponsive. The cores were saturated, so it may have been.

**Nodes were flagged as slow** 246 times among the 60 and 35 times among the 12, often 20 s after a start. In the lines that I read, their round trips were 2.5-5 times those of their peers.
The deploys moved each cell 1.36 and 1.33 times. No shard returned to a recent owner in any step, so this is no ping-pong.

**The reproducing scripts** of the bugs known at 83c3b02 all ran once more, 103 of them at 72829a4 and four up to 454ea96. Two failed, both on MinIO without its documented settings:
[lease versions](bugs/store/minio-lease-versions.md) and a partial upload. The README lists them.
All 107 ran again at 21ca59f, on five shared cores: 104 passed, the same two failed, and `fleet_crash_recovery_oom` did not reach the rate that it needs for a verdict.

## Part of the fault suite

`bin/test-faults` ran at d8d3951 with seven fleets on 28 cores, at a load average of about 85, while builds used four other cores. I stopped it after 23 minutes, when **57 scenarios had finished**, so this is no whole run.
Of these, 55 passed, among them `OverloadScenarios`, the throttled drain, and the two `StagingScenarios` that had [failed on shared cores](bugs/verification/weakened-checks.md). No write was lost.

| Failed | Check |
| --- | --- |
| `JoinScenarios` | Service returned 11.2 s after the loss of all peers. An earlier run at 72829a4 took 10.8 s, of which the leases' expiry and the recovery took 5 s |
| `ZombieScenarios.survivesPause`, 1 s, log writer | No vote fenced the node within that second. Service returned after 1.4 s. I did not find out why; observers with late timers abstain |

The other 41 ran at 21ca59f on an idle machine, with six fleets, and all passed. The cold starts took 3.3 and 3.1 s, and the cuts from peers at most 2.5 s.

## The whole fault suite

All scenarios and the soak ran at be70a7d, with their deadlines: seven fleets at a time on 32 cores, at a load average of about 55. A few short runs overlapped with them, so the machine was not wholly idle.
**99 of 101 passed.** No history that was checked had a lost write or a wrong answer.

| Failed | Check |
| --- | --- |
| `MemoryScenarios.keepsOwnershipStableThroughDeployAndCrash`, 120,000 cells | It exceeded its 15 minutes, because its start and preload took 844 s. Its history was not checked. I did not find out why, or compare with 83c3b02. With 60,000 cells it passed |
| `UpgradeScenarios.survivesLogWriterFaultsDuringUpgradeAndRollback`, 83c3b02 | Its Java client refused the fleet after all nodes had restarted on that release, as the manual says it does. The scenario now creates a new client there, and passed its one run. A second reader found the old test wrong, and the new one as strict for documented behavior |

- In the soak, the heap, the bucket and the failover time stayed within their bounds, and its 18 failovers took 0.9-1.8 s.
- The cold start ran five times in both variants, and passed all: service returned 2.9-6.2 s after the join.
- `OverloadScenarios` ran once, not five times, and passed.
- The longest drain on the throttled store took 30.9 s of its 40 s, against 15.6 s in an earlier run. Each handoff now [waits for a second write](bugs/damage/unmarked-version.md), which is the likely cause. Each figure is one run.
- `JoinScenarios` took 8.4 s, and a cut from all peers at most 2.5 s. The pause of 1 s was fenced.

**The reproducing scripts** ran again between 74be06d and be70a7d, and 104 of 107 passed. The two on MinIO failed as before. `fleet_crash_recovery_oom` again missed its rate on the busy machine, so it has no verdict
since 72829a4. `client_paused_hedge` passed only in a second run: in the first, its client process was gone after the pause, for a reason that I did not find.

In a fresh clone of be70a7d, the README's `bin/cellfleet dev` served its three requests, and kept the cart over a restart.
