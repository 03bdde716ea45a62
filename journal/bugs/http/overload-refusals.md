# Refusals took seconds under overload

**Found by** `OverloadScenarios`, in which two nodes share one core and get twice their measured capacity.

**How it showed.** The refusals' p99 was 2,023 ms against a limit of 1,000. [An earlier fix](../../admission-queue.md) had passed about half of its runs, and was removed.

**Cause.** That fix, restored, failed 2 of 2 runs (p99 1,703 and 1,871 ms). A timeline showed 7,850 requests admitted in the first second, which took up to 4 s.
Starting a request is cheap, so the work waited behind the admission queue. The client opened 17,000 connections, and `SocketBacklog` then refused everything for 3 s.

**Fix.** `ConcurrencyLimit` bounds the requests in progress while the loops run their timers late: as many as the node finishes in 400 ms, and at least 512.
Its first two runs passed at about 8,000 requests/s, one of them with six I/O threads per node. Accepting on the I/O threads was not needed.

**Regression.** The restored slices by CPU time made a busy machine refuse a burst of 40 commands. With 14 busy processes on three cores, 11 of 120 were served,
and 76 with the earlier slices, which are therefore back. A slice now also starts at least 10 requests, and a queue below 128 may wait for 3 s: 120 of 120 (one run each).

Five runs were decided in advance, on six cores of a shared machine, so without I/O threads. They lack those last two rules. All passed:

| Load average, start and end | Capacity; served, writes/s | Refusal p99, ms | Slowest answer, ms | Service after the load, ms |
| --- | --- | --- | --- | --- |
| 72; 104 | 1,724; 1,314 | 623 | 2,879 | 305 |
| 104; 68 | 1,775; 1,505 | 425 | 2,431 | 648 |
| 68; 35 | 1,479; 2,342 | 331 | 1,543 | 360 |
| 35; 64 | 1,600; 1,448 | 441 | 2,039 | 781 |
| 64; 125 | 1,767; 1,380 | 341 | 2,063 | 987 |

The failed runs had measured a capacity of 4,900-5,400, before writes took two round trips. The limit may also lower that measurement, which makes the scenario easier.
Clients that retry were not measured again: their backlog still needs its time.

**Test.** `ConcurrencyLimitTest`, `HttpOverloadTest` and `AdmissionQueueTest.servesLightLoadOfColdJvmOnBusyMachine`.

**Cost.** A node whose timers are late refuses above 512 requests in progress if they take over 400 ms, also when the store is what is slow. Throughput and deploy latency were not timed.
