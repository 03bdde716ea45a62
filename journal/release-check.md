# Checking the promises of 0.4.0

A model that had not written the product listed what the brief and the manual promise. It recorded what clients sent and got back while real nodes
failed under load, and checked each record against those promises. The list is model-written. Earlier checks are in [promise-check-format-2.md](promise-check-format-2.md).

**Result.** The release candidate, d298c63f, broke no checked promise in five runs with 123 faults, 98,621 requests and 17,686 acknowledged writes. One of them passed only after
[a rule was corrected](#a-wrong-rule). Earlier commits had three bugs, which are fixed, and one exit that was 0.4 s late. No run showed a lost write or a wrong answer, but run 3 could not be checked.

## Method

An external checker starts a store with 20-150 ms of latency and three to five nodes, with a proxy on every link. The store's proxy parses each segment and mark, and so knows when a
write became durable. Each command appends a unique token to its cell's log, and each response describes the whole state. A run ends with SIGKILL for all nodes, a wait without requests,
and a read of every log. A model of the cell replays the logs, and each response must then fit that order and real time.

This check added the following. The checker's self-test corrupts a record in 83 ways, 34 of them new, and requires the expected violation for each. It detected all in run 9. A second model reviewed the rules, and asked for the one on false 412s.

| Feature | Workload | Rules |
| --- | --- | --- |
| Calls, deferred replies | Chains of up to four steps, with gathers, calls to the own cell, rejections and deletions | Callee and handler once each, in order. An outcome equals the callee's state after that call, and is not durable before it. The reply is the handler's |
| Tasks | Each attempt calls the checker, which answers with a random number, a rejection, an error or too late | No attempt before its command is durable. One key per task. No attempt number twice. The outcome is that of an attempt |
| Subscriptions | 10-60 streams on random nodes | Each event is in the final order and durable, the first is linearizable, and ids increase. Within 10 s of any answer, each open stream of that cell has its state or a later one |
| Change feed | One consumer from a snapshot under load. It uses a random node for each page, and discards a tenth of the pages | Its copy passes through every state of each cell once, in order, with the versions of the responses. No change before it is durable, or from before an earlier `completeTime` |
| `backup --at` | Three random seconds of the faults, exported | Each cell has a state that was current within 2 s, or that of a command whose commit a fault had delayed. Each message and call that was sent is pending or received, and no other is |
| `If-Match` | A tenth of the commands, with the latest tag that any client saw | A write ran on exactly the state of its tag. A 412 is recorded, replayed and without effect, and no later answer has its tag |

## Promises, and what checks them

"Record" is this check. `bench` is its own [history check](history-checker.md). The other columns' tests were identified by name and by the manual, and not run or reviewed here.

| Promise | Record | `bench` and fault scenarios | Only tests or the simulator |
| --- | --- | --- | --- |
| **Brief** | | | |
| A write is in the bucket before its acknowledgement, and survives every crash | Yes | Both | |
| One order per cell; a read has every earlier acknowledged write; no stale state | Yes | Both | |
| One owner per generation, by conditional writes; a former owner has no effect, after pauses and with wrong clocks | Yes | `bench`, `Zombie`, `Clock` | |
| An answer or a retryable error within 10 s | Yes, unless that node is paused or has a wrong clock | Both | |
| A drain within 40 s; ready only with a live lease | Yes, with up to 400 cells | `bench`, `Drain`, `Join` | |
| 60 nodes, 400,000 cells, 30,000 requests/s, 20 MB cells, no restore storm | No | `bench` | |
| No ping-pong under memory pressure | No | `Memory` | |
| **Requests** | | | |
| One effect per key; replays; 410 and 422; no effect of a refused attempt | Yes, for repeats of up to 260 s | `bench` | Keys for 24 hours |
| Recorded failures, and no recorded temporary one | Yes | | |
| Conditional requests | `If-Match` with one tag on commands | | Lists, `*`, `If-None-Match`, queries |
| Statuses, problem bodies, `Retry-After`, `Cell-Version`, `ETag`, owner and generation | Yes | | |
| Limits of size, time and memory; overload; fair sharing | Only that refusals have no effect | `Overload`, `CellCode`, `NoisyCell` | Connections, gzip, decimals, nulls |
| **Cell features** | | | |
| Transactions; alarms once and not early; messages once and in order; deletion | Yes | `Alarm`, `Messaging`, `Deletion` | |
| Calls and handlers once; one deferred reply; `reply_pending` is applied | Yes | `Messaging`, `Upgrade` | `pending discard`, `result_too_large` |
| A task starts after its commit, keeps its key, and has one outcome | Yes | The same | No overlap, backoff, paused copies |
| Subscriptions: promises 1 to 3 | Yes | `bench --subscriptions` | Limits, `rejection` events |
| Subscriptions: a move or an ordinary failover ends no stream | Only once the faults have ended | `bench --subscriptions` | |
| Deleted bytes leave the bucket | Not run | `Deletion` | |
| Schema checks, upgrades and rollbacks of an application | No | `Schema` | |
| **History and repair** | | | |
| The feed has every change once, in each cell's order; a cursor works on any node | Yes | `bench --check-feed` | Expiry, `idPrefix`, the PostgreSQL sink |
| The state at a past time is consistent, and right to 2 s | Through `backup --at`, without tasks and handlers | | `restore --at`: `HistoryCommandsIT` |
| Backups, restores in place, staging copies | No | `Backup`, `Staging`, `Copy` | |
| A damaged segment is repaired or reported | Deletions of one segment | `Corruption` | |
| Other damage is reported; `accept-loss` keeps what does not depend on the object | No | `Corruption` | |
| `export`, `import` and `call` are complete and repeatable | `export` of a backup | | `BulkCommandsIT` |
| **Operation** | | | |
| Upgrade from 0.3.0 under load; rollback until finalization | No | `Upgrade` | |
| The rollout gate, surges and rollbacks | No | `bench`, for a correct version | The gate's decisions |
| Scoped tokens: grants, expiry, keys per subject, the end of streams | No | **Nothing under faults** | `ScopedTokenTest` |
| API tokens, TLS, the fleet id | No | | Yes |
| Java client: at most once, definite failures, routing | No | The scenarios' ledger clients | |
| TypeScript and Python clients: the same retries and error classes | No | | `ClientConformanceIT` |
| AWS S3, Kubernetes, macOS | No | **Nothing** | |

## Runs

All processes of a run shared four cores of a virtual machine whose host took 23-62% of the CPU time in the samples. The nodes were thus short of CPU throughout, and many requests were refused.
"Steps" are faults aimed at one of 15 protocol steps: segments, marks, barriers, and those of a handoff, a recovery and a prepared claim.

| Run | Commit | Nodes; seconds; seed | Workload and faults | Requests | Acknowledged writes | Events; feed changes | Call outcomes; task attempts | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | b5a34c76 | 5; 40; 1 | History. 10 kills, pauses and stops | 15,614 | 5,422 | 4,647; 4,655 | 859; 444 | **One stream late** |
| 2 | b5a34c76 | 4; 100; 1 | 9 suspensions, 4 deleted segments | 5,733 | 1,897 | 1,295; - | 308; 126 | **Ready after the fence** |
| 3 | b5a34c76 | 3; 150; 1 | 9 deleted segments, also sole copies | 21,421 | - | - | - | Inconclusive: `data_corrupt` left 97 of 100 cells unreadable |
| 4 | b5a34c76 | 4; 150; 41 | History. 15 faults: steps, kills of writer and standby, pauses, stops | 25,221 | 8,603 | 9,800; 9,123 | 1,143; 705 | **Ready after the fence** |
| 5 | b5a34c76 | 4; 150; 42 | History, one overloaded cell, values to 60 KB. 19 faults: drains, store errors, suspensions | 58,036 | 3,978 | 23,042; 4,350 | 581; 297 | No violation |
| 6 | b5a34c76 | 3; 120; 43 | One overloaded cell, values to 31 KB. 8 faults: steps, pauses, a kill | 56,795 | 2,967 | 8,592; - | 17; 60 | No violation. It missed its aim, with one shared upload |
| 7 | 1974b7f1 | 3; 120; 44 | History, values to 200 KB, 65 shared uploads. 8 faults | 28,785 | 3,755 | 162; 4,035 | 626; 343 | **An exit after 40.4 s. Most streams refused** |
| - | 1974b7f1 | 4; 150; 45 | Stopped during its start, to free the machine | - | - | - | - | None |
| 8 | 650d01f1 | 4; 130; 45 | 5 suspensions, 5 stops, 6 double kills with 3 deleted segments | 11,044 | 3,168 | 3,303; - | 451; 243 | No violation |
| **Release candidate** | | | | | | | | |
| 9 | d298c63f | 4; 170; 51 | History. 31 faults: steps, kills and pauses of writer and standby, isolations, stops | 30,972 | 6,158 | 5,184; 7,090 | 896; 486 | **15 reports of a wrong rule.** None once it was corrected |
| 10 | d298c63f | 4; 180; 52 | 3% store errors, and 36 faults of 18 kinds, with two deploys | 21,921 | 5,305 | 2,813; - | 790; 419 | No violation |
| 11 | d298c63f | 3; 120; 53 | Values to 200 KB, 21 shared uploads. 5 drains and stops, a pause | 11,765 | 1,411 | 391; - | 225; 92 | No violation |
| 12 | d298c63f | 4; 130; 54 | 15 suspensions, 6 double kills with 4 deleted segments | 9,193 | 1,960 | 1,305; - | 273; 179 | No violation |
| 13 | d298c63f | 4; 120; 55 | History. 29 faults: 6 crashes of all nodes, wrong clocks, partitions | 24,770 | 2,852 | 2,287; 2,420 | 397; 205 | No violation |

Requests include those that found no node to connect to: 37,307 in runs 9 to 13. Those five runs had 308 committed transfers and 608 prepared claims, and missed no deadline.
Their slowest answer took 9.8 s, the latest event 9.3 s, and the slowest exit 36.2 s.

| Run | The checker's flags |
| --- | --- |
| 1 | `-history -duration 40s -rate 100 -faults kill,term,pause` |
| 2 | `-duration 100s -rate 40 -streams 30 -nodes 4 -faults suspend,suspend,delete_segment -fault-concurrency 1 -fault-gap 3s` |
| 3 | `-duration 150s -rate 60 -streams 0 -nodes 3 -cells 100 -faults delete_segment -fault-concurrency 1 -fault-gap 10s` |
| 4 | `-history -self-test -seed 41 -duration 150s -rate 60 -streams 40 -nodes 4 -cells 200 -faults on_step,on_step,on_step,kill,term,pause,kill_logs,isolate -fault-concurrency 1 -recovery-duration 25s` |
| 5 | `-history -seed 42 -duration 150s -rate 70 -streams 30 -nodes 4 -cells 30 -hot-cells 1 -hot-share 0.7 -query-share 0.1 -value-bytes 60000 -faults on_step,on_step,on_put,kill,term,drain,suspend,node_store,peer_delay -fault-concurrency 2` |
| 6 | `-seed 43 -duration 120s -rate 110 -streams 20 -nodes 3 -cells 30 -hot-cells 1 -hot-share 0.9 -query-share 0.05 -chain-share 0.05 -call-share 0.1 -conditional-share 0 -value-bytes 31000 -faults on_step,on_put,kill,term,pause,node_store -fault-concurrency 1 -fault-gap 8s` |
| 7 | `-history -seed 44 -duration 120s -rate 45 -streams 10 -nodes 3 -cells 100 -hot-share 0.3 -query-share 0.05 -value-bytes 200000 -large-share 0 -heap 1500m -node-flags '--tenant-separator c' -faults on_step,on_step,on_put,kill,term,pause,node_store -fault-concurrency 1 -fault-gap 5s` |
| 8 | `-seed 45 -duration 130s -rate 40 -streams 30 -nodes 4 -cells 100 -faults suspend,suspend,delete_segment,term -fault-concurrency 1 -fault-gap 3s -recovery-duration 25s` |
| 9 | `-history -seed 51 -duration 170s -rate 55 -streams 40 -nodes 4 -cells 200 -faults on_step,on_step,on_step,on_step,kill,term,pause,kill_logs,pause_logs,isolate -fault-gap 5s -recovery-duration 25s` |
| 10 | `-seed 52 -duration 180s -rate 50 -streams 30 -nodes 4 -cells 200 -store-error-share 0.03 -recovery-duration 25s` |
| 11 | `-seed 53 -duration 120s -rate 30 -streams 10 -nodes 3 -cells 100 -hot-share 0.3 -query-share 0.05 -value-bytes 200000 -large-share 0 -heap 1500m -node-flags '--tenant-separator c' -faults on_step,on_put,kill,term,drain,pause -fault-concurrency 1 -fault-gap 5s` |
| 12 | `-seed 54 -duration 130s -rate 40 -streams 30 -nodes 4 -cells 100 -faults suspend,suspend,suspend,delete_segment -fault-concurrency 1 -fault-gap 3s` |
| 13 | `-history -seed 55 -duration 120s -rate 50 -streams 30 -nodes 4 -cells 200 -faults kill_all,kill,suspend,clock_rate,wall_step,clock_jump,split,fleet_store,throttle,on_put,disconnect` |

## Findings

**A fenced node reported ready** in runs 2 and 4, as in [an earlier check](logged-handoff.md#on-real-processes). In both records it had been suspended with a stopped clock, two of its three peers had just ended, and the probe took 350-365 ms.
With fewer than two peers, `ReadinessProbe` trusted the node's clock once the store had taken 250 ms. That was [a bug](bugs/ownership/ready-after-fence.md), and 64aa09f3 fixes it.
The first guess was the result that probes share for 200 ms, but that would have answered at once. By reading, it can still give a 200 just after a suspension.

**A stream had no event for 11.2 s** in run 1, before any fault. Its time in the admission queue did not count towards its deadline. That was [a bug](bugs/http/subscription-queue-delay.md), and 64aa09f3 fixes it.

**That fix refused nearly every stream,** and it was the checking model's own proposal. A stream's arrival time had never been set, so each counted as overdue. In run 7, 2,808 of 3,041 streams got `owner_unavailable`, also during 80 s
without a fault. c114bfde fixes it. No rule reported this, since a retryable error is legal during faults; it showed in the counts. Only a run with `-recovery-duration` requires normal service, and runs 8 to 10 have it.

**An exit took 40.36 s** in run 7, while CI ran on the same host. The node had released its shards after 10.6 s, but served remaining traffic, and retired its lease after 37.9 s. Its JVM then needed 2.4 s to exit, where the
shutdown leaves 2 s. Lack of CPU time is the probable cause, which was not confirmed. Nothing was changed for it.

**Deleted segments that were not repaired** are no bug. Run 3 deleted segments whether or not they had copies, and logged the batches of their neighbors. All 8 with a copy of each batch were repaired.
The ninth alone held batches 240 to 245: the slots around it ended at 239 and began at 246, and the marks of that time named slots and held no batch. Its cells got `data_corrupt` with its key, as documented.
In that run, 18 of 391 segments in a cover were such a sole copy. That rate fits the 4 failures in 36 of the [earlier check](damaged-segments.md#independent-check), whose buckets are gone.

**An overloaded cell can use up a task's attempts without running it.** In run 5, 56 of 236 tasks ended as `attempts_exhausted`, where the checker's errors explain about 2%. Some had never called the checker, and others had succeeded.
A claim counts as an attempt, but the attempt does not start if the claim takes 4 s longer than the task's timeout, here 1 s. And a result is dropped after eight refusals. `Failure` promises nothing about the effect,
so this is no violation, and the defaults of 20 s and 20 attempts make it unlikely. The manual now says so.

### A wrong rule

In run 9, two of three past times had 15 cells with a change that was first stored more than 2 s after that time, and up to 5.8 s. The rule took the PUT for the time of a change, but the history dates a change by its execution.
A pause or a disconnection of the writer had held those PUTs, and the commands had been sent, or the alarms had been due, within those 2 s or before.

The rule now accepts a later PUT only under both conditions: the command was sent in time, and a pause or store fault overlaps the delay. **That is looser than the first rule.** A second model reviewed and accepted it, and the same record
was checked again. Under a fault, it would miss a message or handler that ran too late, if its first command was sent in time. The manual now says when a change counts.

## Limits of the check

- The fleets had three to five nodes and at most 110 operations a second. `BatchPacer` ran under queueing, but no run measured or forced its intervals.
- When several changes share one uploaded object, the first committed reference makes all of them count as durable. An early acknowledgement of the others would be missed, but not their loss.
- `attempts_exhausted` is always accepted, because any attempt can be lost with its node.
- The self-test shows that each new rule detects a corrupted record. No build with a deliberate bug was run against the new rules.
