# Isolating cell code

**Decision.** Cell classes get cancellation checks when they load, and run on platform threads under one watchdog tick. A method
or type may occupy only a share of the workers.

## Problem

A cell that loops, blocks or allocates without limit must not delay its neighbours, the lease or a drain. Java cannot kill a
thread, and a normal call takes a few microseconds, so the protection must cost almost nothing per call.

## Design

| Decision | Alternative, and why not |
| --- | --- |
| Insert a cancellation check at method entries, backward branches and switches when a class loads | Abandoning the thread: in the second after a timeout, the process used 1,020 ms of CPU without the checks and 0 ms with them. Backward branches alone miss exponential recursion and lambdas in an infinite stream. |
| Two platform threads, plus three for each call that spans two ticks | Virtual threads are not preempted, so a few loops would occupy every carrier. Not built. |
| At most 8 running queries per cell | Without it, one popular cell that hangs takes every worker. |
| One 20 ms tick on the event loop, only while calls are pending | A deadline per call costs a timer each, and all expire together after a pause. With ticks, a running call survived a 6 s SIGSTOP under the 3 s timeout. |
| The cancellation flag is separate from the interrupt status, and the interrupt repeats each tick | A retry loop that catches `Throwable` would clear a single interrupt. |
| No abort inside a static initializer | The JVM would mark the class as failed for every cell. |

The first version let a quarantine expire while the cancelled call was still running, so a cell stuck in JDK code would have taken
more threads every 30 s. The quarantine now lasts until the code has stopped.

Ticks do not distinguish a slow call from one whose thread alone gets no CPU for 150 ticks of a running event loop.

## Measurements

Ad hoc loops, JDK 25, on a shared 32-core EPYC virtual machine under other load. The event loop was a JDK scheduled executor.

| `cart.addItem` through the executor | Calls/s |
| --- | --- |
| 64 concurrent, pinned to one core, after one warm-up round | 213,000-249,000 |
| Sequential, pinned to one core | 87,000-91,000 |
| Sequential, pinned to two cores | 13,400-14,400 |
| Sequential, not pinned, three processes | 11,100-14,400 |
| Sequential, not pinned, one earlier process | 4,200-4,500 |
| Limit: an empty task passed between two JDK executors, not pinned | 9,200-16,500 |

Sequential calls are bound by two wakeups of an idle virtual CPU, about 35 µs each. The slow run suggested that alternating
between two workers made wakeups slower. That guess was wrong: the empty task ran as fast with two threads as with one, and the slow
run did not recur. Going faster needs either spinning, which takes CPU from other nodes on the host, or passing a cell's queued
commands to a worker as one batch.

Latency of a neighbour's queries, closed loop, one run each, taken directly after the slow run above:

| Faulty cells | Error after | Neighbour p50 / p99 / maximum, ms |
| --- | --- | --- |
| None | | 1.3 / 5.4 / 10 |
| 1 looping | 3.1 s | 1.3 / 5.8 / 9 |
| 1 blocked | 3.1 s | 1.1 / 5.4 / 23 |
| 50 blocked at once | 3.3 s | 1.4 / 6.7 / 158 |

## Ticks on a busy event loop

In the [audit](final-audit.md), requests beside a looping handler once waited 5.3 s, and once got 429. Each tick counted as 20 ms
however late it was, so a busy event loop stretched the 3 s. A tick now counts the elapsed time, unless that exceeds 500 ms. The 429
came from the rule that a wait of 3 s marks a cell's queue as full, which every timeout met. The wait behind a handler that has timed
out no longer counts.

Five nodes, the store and the load ran on two cores of a shared machine. The four cells with a loop get 1,008 requests per run.

| Run | Longest wait before, s | Errors before | Longest wait after | Errors after |
| --- | --- | --- | --- | --- |
| The audit's whole part | 4.1 | 1 | 4.1, 3.7, 3.7 | 0, 0, 0 |
| Its handler checks soon after start-up, with a cold JIT | 5.4, 6.2, 5.6 | 11, 97, 61 | 4.7, 4.2, **5.1** | 0, 0, **1** |

The run that still failed broke no documented bound. Its one error was the 504 that `Router` sends after 5 s while the node is short of
CPU. Queries of the same cell, which do not wait for the handler, took 0.9-2.5 s at that time, and a cell without a loop waited 3.0 s.
At the handler's second execution, with compiled code, the longest wait was 3.3 s.

Only letting commands overtake a running handler would remove the
3 s on top. That is not built: a slow handler that works would then run twice on a busy cell.

## Workers that cannot be stopped

A method may occupy 64 of the 512 workers, and a type 256. Before, 300 cells that called `CompletableFuture.join` took all 256
workers for good, and the node stayed ready. Two alternatives were rejected without being built. Replacing stuck threads has no
bound, and a limit that starts at the first timeout comes 3 s after a burst has taken the whole pool. Giving up the shards
moves the defect to the next node, so the executor reports exhaustion only when no type can run. The cost is that 64 hanging calls
of one method make its other calls wait.
