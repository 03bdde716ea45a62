# What the fixes of format 2 cost

**Result.** Nothing at the median or p99, and no CPU time that three runs can show. The deploy's write p99.9 may be about 20 ms higher.

Key files, recorded failures, preconditions, the cluster version and the vote on the `Date` are all on the path of a keyed command or beside it. None
should add a store request to it. `tenth` ran alternately on 60a4fa4 and 54fe5cfb, on a 32-core VM that ran nothing else, through a deploy, a kill and
a pause. The new fleets were finalized from their start. Latencies are in ms.

| Figure of the deploy | 60a4fa4, runs 1, 2, 3 | 54fe5cfb, runs 1, 2, 3 |
| --- | --- | --- |
| Write p50 | 120, 120, 132 | 118, 121, 119 |
| Write p99 | 200, 194, 281 | 197, 196, 193 |
| Write p99.9 | 291, 279, 373 | 296, 312, 309 |
| Read p99.9 | 226, 213, 293 | 225, 233, 255 |
| Slowest write | 409, 413, 610 | 430, 419, 447 |
| Duration, s | 50.6, 50.4, 54.3 | 50.8, 50.9, 49.7 |
| Node CPU per request, µs | 2,172, 1,952, 2,044 | 2,078, 2,113, 2,069 |
| Steal, %; schedule lag p99 | 0.2, 0, **11.1**; 2.8, 2.5, 20.6 | 0, 0, 0; 2.6, 3.1, 3.0 |
| Slowest write after the kill | 1,612, 1,300, 1,143 | 878, 1,563, 1,730 |

No deploy refused a request, and no run broke a promise.

The third run of 60a4fa4 describes its machine, and puts the new median inside the old range. Without it, all three new values of p99.9 exceed both old ones,
and earlier runs of 60a4fa4 had 267-299. That percentile consists of the requests that meet a handoff, whose ownership record now carries up to 1,024 key
entries. I did not trace it, and no change was measured by itself.

These runs had minutes of keys, not a day. [Idempotency keys](idempotency-keys.md) has the cost of a day's.
