# One admission queue

**Decision.** Client requests and forwarded requests wait for the event loop in `AdmissionQueue`, which refuses them by their
queueing delay (29a73ca). It replaces the two shedders and the sweep's lag monitor of [overload.md](overload.md) and
[response-deadline.md](response-deadline.md), which estimated capacity from late timers. `RequestDeadline` derives the request's
timeouts from one deadline that starts at the socket.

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
