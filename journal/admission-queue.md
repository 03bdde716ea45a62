# One admission queue

**Decision.** Client requests and forwarded requests wait for the event loop in `AdmissionQueue`, which refuses them by their
queueing delay (29a73ca). It replaces the two shedders and the sweep's lag monitor of [overload.md](overload.md) and
[response-deadline.md](response-deadline.md), which estimated capacity from late timers. `RequestDeadline` derives the request's
timeouts from one deadline that starts at the socket. Alone, it [fails](#threads-that-share-one-core) `OverloadScenarios`. A second design passed about half
of its runs, but slowed deploys and was removed. [A limit on the requests in progress](bugs/http/overload-refusals.md) has since been added.

`OverloadScenarios` offers twice the capacity, without retries. These runs shared their machine, and one run of the earlier build failed
(49% served, p99 515 ms), as did a variant with longer slices (p99 3,615 ms). The runs below passed, but with little margin, and they **miss the target of 80%**. Four times the capacity was not measured.

| Build | Share of the capacity served | Refusal p99, ms | Service after the load, ms |
| --- | --- | --- | --- |
| 29a73ca | 80% | 923 | 274 |
| 66731af, with a minimum queue length and a shorter burst | 51%, 74% | 767, 891 | 336, 388 |

Wrong guess: that delay alone shows overload. In `CellCodeScenarios` on a saturated machine, a node that had just joined refused 54
requests. A short queue may now wait for a second, and the scenario passed its one further run, on a less busy machine.

## Refusals on the I/O threads

A refused request was parsed and queued, which cost more than the earlier refusal at its headers. Since df7189d a standing queue predicts
the refusal, so that an I/O thread can make it, and `RefusalPacer` slows clients that retry at once.

In one run of `bench` at 38b767e, two nodes of one core each sustained 6,000 requests/s without a refusal, and began to refuse at 8,000.
The load was open-loop, each request was retried for 90 s, and steal was 3-4%.

| Offered, requests/s | Served, in windows of 2 s | Mean, as a share of 6,000; of 8,000 |
| --- | --- | --- |
| 10,000 | 3,000-4,700 | 62%; 47% |
| 18,000 | 5,000-8,300 | 107%; 80% |
| 36,000 | 5,100-9,400 | 115%; 87% |

The JVMs were still compiling in the first row. Every answer came within 10 s, and no promise was broken in a million operations. **Service was
not normal 2 s after the load**: the clients' backlog kept the fleet saturated for another 55 s, at 7,200 requests/s on average.

## A collapse that was the generator's

Three nodes, their store and the generator on 8 or 10 cores failed at 30,000 requests/s, and broke promise 4. The generator used 4-6 of those
cores, and its own pings took up to 20 s. The event loops were 20-40% busy. Its backlog of retries cost more CPU time than the load itself,
so it never caught up. A report with a high schedule lag therefore says nothing about the fleet.

## Against the release

Two warm nodes of one core each served 16,000 requests/s on an idle VM, with either build. Each build then got 32,000 for 10 s, with
retries, in two runs. The builds ran at once on separate cores, and schedule lag p99 was 2.3 s. No promise was broken.

| Build | Served, as a share of 16,000 | Slowest attempt, s | Normal after the load, s |
| --- | --- | --- | --- |
| 9fe86a9 | 44%; 81% | 4.3; 3.1 | 25; 19 |
| 87f6ffd | 88%; 87% | 3.4; 3.3 | 19; 14 |

Clients that retry for 90 s leave a backlog of 180,000 requests, which needs 13 s at that capacity. No server can meet the 2 s with them.

## Threads that share one core

`OverloadScenarios` failed both of its runs at 87f6ffd. It pins two nodes to one core after they have sized themselves for 32, as a CPU
limit or a busy host might. Twelve I/O threads then took 45% of the core, the collector and the compiler 30%, and both event loops 9%.
There were three faults:

1. A slice grew with the time that the event loop had waited, also for a CPU. Longer slices made longer iterations, and a request needs about eight.
2. With shorter slices the queue moved into the sockets, where nothing measured it.
3. Refusals emptied the admission queue, so it never counted as standing, and each second began a new burst.

Most runs below shared a VM, three at a time on 10 cores each. The scenario offers twice the capacity that it has measured, and that
measurement varies from 1,800 to 8,300 writes/s, which decides much of the result. The limit for the refusals' p99 is 1,000 ms.

| Variant | Offered, thousands/s | Refusal p99, ms | Passed |
| --- | --- | --- | --- |
| 87f6ffd | 3.7; 8.0 | No overload; 4,447 | 0 of 2 |
| Fixed slices of 1 ms; of 0.3 ms | 9.2; 7.4 | 4,607; 2,079 | 0 of 2 |
| Two I/O threads; none | 10.6; 12.7 | 5,215; 3,887 | 0 of 2 |
| Slices of 1 ms with two I/O threads; with one | 5.9; 9.5 | 947; 9,343, and two answers after 10 s | 1 of 2 |
| Six settings of slices by CPU time and `SocketBacklog`, at 7-9% steal | 6.3-8.1 | 555-1,495 | 5 of 6 |
| The chosen setting | 4.2-7.5 | 651-979 | 3 of 3 |
| | 8.9-10.6 | 1,183-2,543 | 0 of 5 |
| Also standing for 0.3 s after a refusal | 9.3-10.7 | 807-1,055 | 2 of 3 |
| For 1 s (ac58747) | 9.0-13.0 | 535; 855; 983; 1,015; 1,031; 1,151; 1,903 | 3 of 7 |

In the last row, six runs served 69-139% of the measured capacity and the one at 13,000/s only 34%. No answer took over 3.5 s, service was
normal within 0.6 s, and no write was lost. What remains is the cost of a refusal: about 45 µs on an I/O thread, over half of it in the kernel,
so 13,000 requests/s take 60% of the core before any is served. The slowest refusals come in the first seconds, while the client opens
thousands of connections, which the event loop accepts. Accepting on the I/O threads is the next thing to try; it changes pause detection.

### Why it was removed

The two builds alternated on an idle VM, with `dense --cells 60000` and then `bench/throughput` on 8 cores. One run of 87f6ffd timed out
while its host was contended, and the first of ac58747 had 5% steal. No deploy had a refusal.

| Build | Deploy: write p99 | p99.9 | Requests/s | Failed requests/s |
| --- | --- | --- | --- | --- |
| 87f6ffd | 94; 92 | 153; 164 | 75,400; 80,420 | 0; 0 |
| ac58747 | 116; 108; 104 | 187; 181; 436 | 66,420; 83,724; 72,788 | 4,547; 96; 2,073 |

Shorter slices probably slow the catch-up after a handoff; the three changes were not timed separately. The audit also found that refusals
renewed the standing state, which add75f4 corrects. A daily deploy matters more than a node that has lost most of its cores, so 99a0aed
restores the earlier code, **with the three faults**. The slices by CPU time alone should cost nothing on dedicated cores, and are worth timing.
