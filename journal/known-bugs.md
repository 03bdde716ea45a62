# Verdicts on the bugs known at 83c3b02

**Since replaced in part.** Several verdicts of "impossible" held only while nothing could be refused or stored: see the [cluster version](cluster-version.md),
[idempotency keys](idempotency-keys.md), [schema enforcement](schema-enforcement.md) and the [vote on the `Date`](date-vote.md).

This table is model-labelled. Its 75 rows were collected from the journal, the manual, the tests and the history at 83c3b02. The README's
[known issues](../docs/known-issues.md) list the open and unfixable ones that users can meet. The tests of **open** and **impossible**
rows are expected to fail. "Not yet reproduced" means that nobody has run the case on the current code, so the earlier result stands.

| Id | Bug | Verdict |
| --- | --- | --- |
| K1 | Deleted newest segments lose writes silently | **Fixed** by [marks](bugs/damage/deleted-log-tail.md), at a second round trip per commit: `LogMarkTest` |
| K2 | A node on a synchronized copy joins the fleet | **Fixed** for a replication that takes over about 50 ms: `SynchronizedBucketTest`. **Impossible** for one that is instantaneous during the join, which [equals one bucket](bugs/damage/synchronized-bucket.md) |
| K3 | A suspension stops both clocks of an entry node | **Fixed**: `NodeServerTest.runsNoRequestFromConnectionThatPredatesJumpOfStoreDate`. [No duplicate was reproduced](bugs/idempotency/suspended-entry-node.md) before the fix |
| K4 | A command delayed for 2 minutes applies twice | **Fixed** with `Cell-Deadline`: `CallDeadlineTest`. **Impossible** without it, since a delayed copy [equals a new use of the key](bugs/client/client-delayed-request.md): `DelayedRequestTest` |
| K5 | Witness reads are stale | **Fixed** by [removing them](bugs/ownership/suspended-witness.md): `ReadRevocationTest.neverConfirmsReadsAsWitness` |
| K6 | The schema check misses renames | **Fixed** for a rename over two deploys, swapped names, reflection, several classes and a deleted `schema`, by [recording each class](schema-enforcement.md): `SchemaCheckTest`, `UnscannedStateTest`, `SchemaStoreTest` |
| K7 | A node of 9fe86a9 keeps its bugs | **Impossible**: a released binary cannot change, and it cannot replay a recorded rejection. It ends with the upgrade. `KnownFleetIssuesTest.appliesNoCommandAfterItsRejectionBesideNodeOfFirstRelease` gives a current node that release's lease |
| K8 | Objects that are put back, and other undetected damage | **Fixed** for a [lease or ownership record](bugs/damage/earlier-version.md): `VersionMarksTest`. **Impossible** for an object with its mark, or a whole bucket, which then equals an earlier valid state: `KnownIssuesTest.detectsEarlierVersionOfOwnershipRecordWithoutItsMark`. The seal, checksum and memory cases have no test |
| K9 | A wrong `Date` fires alarms early | **Fixed** from three nodes on, by [a vote of their wall clocks](date-vote.md): `WrongDateTest`. **Impossible** for fewer, where a store that stays ahead gives the same input as clocks that are behind: `KnownIssuesTest.firesNoAlarmEarlyIfStoreDateOfSingleNodeStaysAhead` |
| K10 | The Java client writes to another fleet | **Fixed** once it has reached its fleet, if its first samples disagree, and for a [copy that lacks a lease renewal which it has seen](bugs/client/client-follows-copy.md): `ForeignFleetTest`. **Impossible** for a later copy, for nodes of earlier releases, or if its URL and token are [those of the other fleet's clients](bugs/client/client-foreign-fleet.md) |
| K11 | A handoff notice's date is ignored | **Fixed**: `ForwardedRepeatTest.adoptsDateOfHandoffNoticeThatArrivesAfterShardWasReadFromBucket` |
| K12 | External effects of cell code repeat | **No broken promise**: every promise assumes that cell code has none |
| K13 | `restore` fires alarms again; `export` is no consistent cut | **No broken promise**, by reasoning. Alarms are part of the restored state, senders have dropped the delivered messages, and only `backup` promises a cut |
| K14 | An old version drops fields in a copy; the time steps back | **Fixed**: a copy keeps its fields, or is [refused](newer-members.md). No monotonic time is promised |
| K15 | A pause is shown as a store outage | **Fixed**: `FleetDescriptionTest.attributesLapsedLeaseToPause` |
| K16 | The bucket holds state and peer secrets unencrypted | **No broken promise**: the security model trusts the bucket's readers |
| K17 | Cell code has no sandbox | **No broken promise**: the security model trusts the application |
| K18 | Plaintext without TLS; one token for all cells | **No broken promise**: TLS is a documented setting, and no finer authorization is offered |
| K19 | Forged `GONE` frames get healthy nodes fenced | **No broken promise**: a fence is safe at any moment, and whoever controls the network can cut it too |
| K20 | The local store has no authentication | **No broken promise**: it is a development tool, and says so |
| K21 | Exception messages and deleted ids are visible | **No broken promise**: both are documented, and no post-quantum exchange is promised |
| K22 | Peer authentication and deployment files were not audited | **Open**, as a gap in testing. A model tester has since checked tokens, peer proofs and TLS without a find. The IAM policy has not run on AWS |
| K23 | One damaged shared segment fails all cells of its users | **Open.** Nothing else records which cells it changed, and no command accepts the loss. `KnownFleetIssuesTest.servesCellWithoutWriteInDamagedSegment` |
| K24 | Cell code that fills the heap ends its node | **Fixed** for the application's code: `HeapGuardTest`. **Impossible** within one JVM for a call into the JDK, which has [no heap limit per thread](bugs/cell-code/heap-filling-cell.md) |
| K25 | A load of reads collapsed at 600 nodes | **Open.** 600 processes do not fit on one machine. With 60, the [read-back of 400,000 cells](one-machine-runs.md) finished in 149 s |
| K26 | A deploy of `dense` collapsed on a starved machine | **Open** at its full rate. At a tenth of it, [a deploy had no refusal](one-machine-runs.md) |
| K27 | Healthy nodes were fenced in large fleets | **No broken promise**: a fence is safe. [Reproduced twice](one-machine-runs.md) among 60 nodes on saturated cores, by votes, without a violation |
| K28 | Code that cannot be stopped keeps its thread | **No broken promise**: the caller gets its error, and the manual states the limit. The JVM cannot stop a thread |
| K29 | Handlers that multiply messages deadlock; a failing one blocks its pair | **Impossible** without [dropping a message or unbounded growth](message-limits.md): `WakeupSchedulerTest.keepsDeliveringInCycleThatMultipliesMessages`. Passing a failing message would break the promised order |
| K30 | Queries of absent cells split shards | **Fixed**: `PeakMemoryTest.queriesOfAbsentCellsSplitNoShard` |
| K31 | 9fe86a9 takes a recovery result for damage | **Open**, and now reproduced by a crash during the upgrade. `RecoveryResultWriterTest.olderRevisionReadsResultWhoseLargeChangesExceedMemory` |
| K32 | Heap growth threw `OutOfMemoryError` with G1 | **Fixed**, and [verified in 10 real joins](bugs/memory/heap-growth-delay.md): `HeapPreallocatorTest` |
| K33 | A listing can loop without end | **Fixed**: `LastingFailureTest.restartsEndlessListingAndFinishesLongOne`. If every chain of pages is endless, that is a store outage |
| K34 | Fenced clients and sealed logs stay in memory | **No broken promise**: each is one small entry that ends with the incarnation. The first is needed to refuse that client, the second because the lease indexes logs by number |
| K35 | A damaged lease stops the deletion of logs; a stopped `Date` keeps repeats | [**Fixed**](erasure-sweeps.md): `ErasureTest`. The second half is not yet reproduced |
| K36 | Leases and split records are never deleted | **No broken promise**: they hold no cell data, and a delayed create would revive a deleted one |
| K37 | Service returns late after a cold start under load | **Open** on a busy machine, [as at 83c3b02](cold-start.md). `RetryBacklogTest` models it. The first node no longer claims nearly all shards: `ColdStartTest`. [Five later runs](one-machine-runs.md#the-whole-fault-suite) passed |
| K38 | Refusals take seconds under overload | **Fixed** by a [concurrency limit](bugs/http/overload-refusals.md): `HttpOverloadTest`. `OverloadScenarios` passed 5 of 5 runs on a busy machine, at a third of its earlier capacity, and [one later run](one-machine-runs.md) |
| K39 | A node without CPU time answers after over 10 s | **Open, reproduced.** Two nodes on one core had 7,000 connections each, which retried at once. Beside 0, 3 and 6 busy processes, the slowest answer took 8.4, 10.6 and 12.3 s, and 0, 147 and 3,995 took over 10 s. At 83c3b02 it took 11.6 and 18.0 s beside 3 and 6. The generator's lag stayed below 60 ms |
| K40 | Slow recovery at a load average of 80 | **Open**, with retryable errors: failovers of `StagingScenarios` took [13-60 s](bugs/verification/weakened-checks.md) on shared cores. Among 60 nodes at such a load, the slowest write after a kill took 5.6 s |
| K41 | Heap growth delays a recovery and a stop | **Fixed**: `HeapGrowthTest`. The scenario is still slow; see K68 |
| K42 | Slow recovery of hundreds of simulated nodes | **Open** for a crash of all 200: [38 s of retryable errors](one-machine-runs.md). A crash of a third caused no error. 600 nodes were not run |
| K43 | Writes of 12-17 s after faults on 60 machines | **Open, reproduced** with three of nine nodes on two cores, at 100 requests/s. Cut from their peers: 19.0 s, and their cells were served after 12-15 s. Lost: 12.4 s, which includes the client's timeout of 12 s; their cells were served after 3.3 s. Killed: 6.0 s. No promise was broken. Sixty machines were not run |
| K44 | A slow clock extends the deadlines | **Fixed** for a request's wait for an owner, after the clock's [first slow minute](bugs/idempotency/slow-clock-deadline.md): `KnownFleetIssuesTest.answersWithinTenSecondsWithSlowClock`, in virtual time. **Open** for that minute, and for the 40 s of a stop |
| K45 | Slow return to normal after an overload | **Open, reproduced.** Two nodes on one core got twice their 4,586 writes/s for 10 s, with retries. They served 311/s meanwhile, and were normal 80 s later; at 83c3b02, 560/s of 5,417 and 50 s. No answer took over 10 s, and no call exhausted 90 s. The generator shared a core with the store and lagged by up to 2 s, so the figures include its shortage, and do not rank the builds |
| K46 | 503 for minutes after a jump of the `Date` | **Open**: `KnownFleetIssuesTest.servesCommandSoonAfterStoreDateHasMovedBack` and `givesCellTheTimeSoonAfterJumpOfStoreDate` |
| K47 | Lasting 503 while two nodes see different dates | **Fixed** before 83c3b02. In virtual time the errors end after 80-90 s: `KnownFleetIssuesTest.givesCellsTheTimeWhileStoreDatesOfNodesStayApart`. Not run on real processes |
| K48 | A broken link fails the requests that need it | **Fixed**: [relays](liveness.md), `BrokenLinkTest` |
| K49 | Clients that ignore idle connections lose requests at a stop | **Fixed** before 83c3b02 for pauses of up to 0.5 s, with 0 of 4,604 lost: `NodeServerTest`. A connection that stays idle throughout the stop has to close, and its request has not run |
| K50 | Deploys fail requests behind some load balancers | **Fixed** for [slow starts](bugs/http/slow-start-refusals.md): `LoadBalancerConfigTest`. The example's deploy failed no request behind nginx, or behind HAProxy with either kind of check. ALB and Docker were not run |
| K51 | A very late PUT keeps deleted bytes | **Fixed** for layers, which a [sweep](bugs/erasure/late-layer.md) removes: `LayerSweeperTest`. [**Fixed**](erasure-sweeps.md) for segments and roll-ups too: `ErasureTest` |
| K52 | A repeated PUT, or a `Date` that was ahead, delays erasure | **Fixed** for a layer's PUT, with the same test. The `Date` is K9 |
| K53 | Healthy log writers are flagged as slow | **No broken promise**: on a saturated machine [many nodes are flagged](one-machine-runs.md), which costs moves, but no shard returned |
| K54 | A drain can return a shard to a recent owner | **No broken promise**: the shard has to leave in any case, so the return adds no move, and a hot shard stops after three owners. `PlacementPolicyTest` has both rules |
| K55 | Late answers in the full `memory` workload | **Not reproduced** at [a fifth of its rate](one-machine-runs.md), with a deploy, a kill and a pause |
| K56 | The rollout gate passes some bad versions | **Fixed** for 429s and the 60 s rule: `RolloutGateTest.reportsMethodThatOverloadsCanary`. **Impossible** for wrong results with 200 and rare methods, which [give no evidence](bugs/rollout/gate-overload.md) |
| K57 | Looping handlers and blocked messages delay others | **Open** within one cell: `WakeupSchedulerTest.answersCommandWhileHandlerOfItsCellLoops`. **Fixed** for [unreachable receivers](bugs/wakeups/blocked-messages.md): `BlockedAlarmTest`. The delay behind 1,024 failing alarms is not yet reproduced |
| K58 | A node without `--app` keeps cells unavailable | **Fixed**: `ApplicationCheckTest.nodeWithoutApplicationDrainsWhenNodeWithOneJoins` |
| K59 | A sudden throttle slows writes; a resumed node refuses its backlog | **No broken promise**: write p99 was 2.4 s, and the refusals are retryable |
| K60 | Resident state briefly exceeds `--memory-limit` | **No broken promise**: the limit is documented as soft. Growth to twice the limit was a bug, and is [fixed](bugs/memory/busy-cells-memory.md) |
| K61 | Unexplained late answers and missing alarms of early builds | **Not measured.** It needs 600 nodes, and the other fleets are gone. The run of K43 had no late answer in 27,740 operations; no run checked alarms |
| K62 | `OverloadScenarios` fails, outside CI | **Fixed** (K38). It is still outside CI |
| K63 | CI ignores the scenarios' deadlines | **Fixed** for the 40 s of a drain. **Open** for the 10 s deadlines, lost leases and refusals, which a busy machine can cause |
| K64 | CI runs 14 of 60 scenario methods | **Fixed** for upgrades, backups, copies, schemas and short partitions, which CI now runs. **Open** for the other takeovers, gateways, clocks, joins and the throttled drain |
| K65 | 21 scenario methods were seldom run | **Open**: they remain outside CI |
| K66 | Some scenarios fail on a busy machine | **Open** (K37) |
| K67 | The test JVM exhausts its file descriptors | **Fixed** by [one JVM per fleet](bugs/verification/fault-test-descriptors.md). No test forces the exhaustion; each scenario records its peak |
| K68 | Some checks are wider than the promises | **Fixed**: [all four](bugs/verification/weakened-checks.md) now check the promise. On a busy machine, `JoinScenarios` and `ZombieScenarios.survivesCutFromPeers` miss their 10 s |
| K69 | Some scenarios detect no false takeover | **Fixed** by [timing checks](bugs/verification/weakened-checks.md), which CI does not enforce and no mutation has exercised |
| K70 | `check` misses some violations | **Fixed**: `HistoryCheckerTest`. It notices a fence only through a monitored node, and with the local store |
| K71 | Some faults have no scenario on real processes | **Open** |
| K72 | AWS S3 and several platforms were never run | **Open.** The README and `docs/deployment.md` say so |
| K73 | Three tests were weakened with the product | **Open** for the exemption of a repeated PUT (K51). The other two break no promise, and their original inputs are [pinned](bugs/verification/weakened-checks.md) |
| K74 | The simulator omits HTTP, threads and some mutations | **No broken promise**: it is a documented limit of that tool. The missing mutations were not added |
| K75 | `bin/test` skips tests whose tools are absent | **No broken promise**: `docs/contributing.md` says so, and `.ci/run` supplies the tools |

## Crashes and unavailable cells in format 2

These verdicts are model-labelled too, and come from reading unless they link to a fix.

| Bug | Verdict |
| --- | --- |
| An unreadable layer delays other loads | [**Fixed**](bugs/memory/unreadable-layer-blocks-loads.md) |
| A split counts idempotency keys twice | [**Fixed**](bugs/idempotency/split-key-count.md) |
| An unreadable version mark blocks a claim | **Open.** A timeout would end it, but an outage of those keys would then let a record that was put back pass as current. That would trade an error for a wrong answer |
| Connections stall after a `ClientHello` | **Open.** Until its timeout, each equals a client that is short of CPU time |
| A wrong `Date` delays a task's retry in a fleet of one or two nodes | **Open**: `TaskDispatcherTest.retriesTaskAfterStoreDateOfSingleNodeWasAhead`. Bounding the stored date by the wall clock would let a clock that is behind use up all attempts at once. A later correction needs a scan of cells that are not due, which was not built |
