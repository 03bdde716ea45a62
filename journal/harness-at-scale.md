# The harness at 600 nodes

**Decision.** Store processes share one throttle by reporting to partition 0 every 20 ms. The first generator alone probes the
nodes and times the steps.

`growth` needs more store bandwidth than one machine's link has (about 350 MB/s), and about 30 generators. All figures below
are single runs on one shared 32-core machine.

## One throttle for several store processes

| Option | Outcome |
| --- | --- |
| A fixed share per process | Not built: a few log writers send most PUTs, and would be throttled far below the limit. |
| Ask partition 0 about each request | Not built: exact, but 9,000 further round trips a second meet at one process. |
| Replicated token buckets that exchange consumption | Not built: an offset between two replicas persists under overload, so the lower one starves. |
| Report consumption to partition 0 every 20 ms and adopt its balance | Chosen. |

With four processes and 6,800 writes/s offered, 70% of them at one process, 3,501 a second were admitted. Refusals are not
spread evenly: the processes admitted 43% to 83% of their requests. With 10,000 connections to one process at 3,000 writes/s,
p50 / p99 was 84 / 149 ms, against an ideal 85 / 149.

A LIST asks each partition for its expected share of the page plus three standard deviations, and repeats with the full page
size only if that proves too few. With 500,000 keys a full page took 7 ms, and a prefix of ten keys 0.6 ms.

## Coordination of generators

Generators used to meet in calendar cells of the fleet under test, and each probed every node and timed its own steps. Forty
would have sent 96,000 probes a second and disagreed on when a deploy began. The store is no better a meeting point, because
its faults are part of the scenarios. Partition 0 now serves its events to the others, who shift them to their own clocks.

Each generator also sized its event loops, each with its own connections, for the whole workload's rate: 32 threads on 4 cores.
It now uses its own share. At 10,000 requests/s against 600 mock nodes, a generator takes 1.05 cores: about 0.54 in the event
loops, 0.24 in the schedule and 0.08 in the history. Partition 0 takes 0.36 cores. The gain of each change was not measured
separately.

## A hang after mass connection failures

`LoadGenerator.close()` could wait forever. It now has a timeout, after which the remaining requests enter the history with an
unknown outcome and the run ends without a read-back. The cause is still unknown. Pausing 100 mock nodes until the generator ran
out of file descriptors did not reproduce it. Killing three workerd nodes after a peak search did: 4 requests had not ended
120 s later, which points to lost completions in `CellClient` or its connection pools.
