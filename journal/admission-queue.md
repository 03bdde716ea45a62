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

A refused request is now parsed and queued, which costs more than the earlier refusal at its headers. Refusing there while the
queue is standing was not tried.
