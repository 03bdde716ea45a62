# Checking the promises of 0.4.0

A model that had not written the product listed what the brief and the manual promise. It recorded what clients sent and got back while real nodes
failed under load, and checked each record against those promises. The list is model-written. Earlier checks are in [promise-check-format-2.md](promise-check-format-2.md).

**Result so far.** No lost write and no wrong answer. Two deadlines were broken, and both causes are fixed.

## Method

An external checker starts a store with 20-150 ms of latency and three to five nodes, with a proxy on every link. The store's proxy parses each segment and mark, and so knows when a
write became durable. Each command appends a unique token to its cell's log, and each response describes the whole state. A run ends with SIGKILL for all nodes, a wait without requests,
and a read of every log. A model of the cell replays the logs, and each response must then fit that order and real time.

This check added the following. The checker's self-test corrupts a record in 81 ways, 32 of them new, and requires the expected violation for each.

| Feature | Workload | Rules |
| --- | --- | --- |
| Calls, deferred replies | Chains of up to four steps, with gathers, calls to the own cell, rejections and deletions | Callee and handler once each, in order. An outcome equals the callee's state after that call, and is not durable before it. The reply is the handler's |
| Tasks | Each attempt calls the checker, which answers with a random number, a rejection, an error or too late | No attempt before its command is durable. One key per task. No attempt number twice. The outcome is that of an attempt |
| Subscriptions | 20-60 streams on random nodes | Each event is in the final order and durable, the first is linearizable, and ids increase. Within 10 s of any answer, each open stream of that cell has its state or a later one |
| Change feed | One consumer from a snapshot under load. It uses a random node for each page, and discards a tenth of the pages | Its copy passes through every state of each cell once, in order, with the versions of the responses. No change before it is durable, or from before an earlier `completeTime` |
| `backup --at` | Three random seconds of the faults, exported | Each cell has a state that was current within 2 s. Each message and call that was sent is pending or received, and no other is |
| `If-Match` | A tenth of the commands, with the latest tag that any client saw | A write ran on exactly the state of its tag. A 412 is recorded, replayed, and has no effect |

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
| Conditional requests | `If-Match` with one tag on commands. Not that each 412 was necessary | | Lists, `*`, `If-None-Match`, queries |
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

All processes of a run shared four cores of a virtual machine whose host took 23-41% of the CPU time. The nodes were thus short of CPU throughout, and many requests were refused.
"Steps" are faults aimed at one of 15 protocol steps: segments, marks, barriers, and those of a handoff, a recovery and a prepared claim.

| Run | Commit | Nodes; seconds; seed | Workload and faults | Requests | Acknowledged writes | Events; feed changes | Call outcomes; task attempts | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | b5a34c76 | 5; 40; 1 | History. 10 kills, pauses and stops | 15,614 | 5,422 | 4,647; 4,655 | 859; 444 | **One stream late** |
| 2 | b5a34c76 | 4; 100; 1 | 9 suspensions, 4 deleted segments | 5,733 | 1,897 | 1,295; - | 308; 126 | **Ready after the fence** |
| 3 | b5a34c76 | 3; 150; 1 | 9 deleted segments, also sole copies | 21,421 | - | - | - | Inconclusive: `data_corrupt` left 97 of 100 cells unreadable |
| 4 | b5a34c76 | 4; 150; 41 | History. 15 faults: steps, kills of writer and standby, pauses, stops | 25,221 | 8,603 | 9,800; 9,123 | 1,143; 705 | **Ready after the fence** |
| 5 | b5a34c76 | 4; 150; 42 | History, one overloaded cell, values to 60 KB. 19 faults: drains, store errors, suspensions | 58,036 | 3,978 | 23,042; 4,350 | 581; 297 | No violation |
| 6 | b5a34c76 | 3; 120; 43 | One overloaded cell, values to 31 KB. 8 faults: steps, pauses, a kill | 56,795 | 2,967 | 8,592; - | 17; 60 | No violation. It missed its aim, with one shared upload |

## Findings

**A fenced node reported ready** in runs 2 and 4, as in [an earlier check](logged-handoff.md#on-real-processes). In both records it had been suspended with a stopped clock, two of its three peers had just ended, and the probe took 350-365 ms.
With fewer than two peers, `ReadinessProbe` trusted the node's clock once the store had taken 250 ms. That was [a bug](bugs/ownership/ready-after-fence.md), and 64aa09f3 fixes it.
The first guess was the result that probes share for 200 ms, but that would have answered at once. By reading, it can still give a 200 just after a suspension.

**A stream had no event for 11.2 s** in run 1, before any fault. Its time in the admission queue did not count towards its deadline. That was [a bug](bugs/http/subscription-queue-delay.md), and 64aa09f3 fixes it.

**Deleted segments that were not repaired** are no bug. Run 3 deleted segments whether or not they had copies, and logged the batches of their neighbors. All 8 with a copy of each batch were repaired.
The ninth alone held batches 240 to 245: the slots around it ended at 239 and began at 246, and the marks of that time named slots and held no batch. Its cells got `data_corrupt` with its key, as documented.
In that run, 18 of 391 segments in a cover were such a sole copy. That rate fits the 4 failures in 36 of the [earlier check](damaged-segments.md#independent-check), whose buckets are gone.

**An overloaded cell can use up a task's attempts without running it.** In run 5, 56 of 236 tasks ended as `attempts_exhausted`, where the checker's errors explain about 2%. Some had never called the checker, and others had succeeded.
A claim counts as an attempt, but the attempt does not start if the claim takes 4 s longer than the task's timeout, here 1 s. And a result is dropped after eight refusals. `Failure` promises nothing about the effect,
so this is no violation, and the defaults of 20 s and 20 attempts make it unlikely. The manual now says so.

## Limits of the check

- When several changes share one uploaded object, the first committed reference makes all of them count as durable. An early acknowledgement of the others would be missed, but not their loss.
- `attempts_exhausted` is always accepted, because any attempt can be lost with its node.
- The self-test shows that each new rule detects a corrupted record. No build with a deliberate bug was run against the new rules.
