# The baseline

**Decision.** Later changes are measured against commit `b4c78e2`, tagged `baseline`.

**Since replaced.** Its [commit path](commit-path.md), [read check](read-barrier.md) and [collector](garbage-collector.md) are no
longer in use.

It is the first whole version: a log per node with overlapping segments every 25 ms, reads confirmed
by a GET of the lease, G1, and no warm-up.

## Figures

One run each, in ms. `rumbold` ran on 60 VMs of 4 cores, with the store and six generators on others (generator steal 12%, schedule lag
p99 5 ms). `tenth` ran on 12 cores of one shared VM at `f3d9941`, which lacks only the accept fix. Both kept all five promises, through
a final kill of every node and a read-back.

| Figure | `rumbold` | `tenth` |
| --- | --- | --- |
| Steady write p50 / p99 / p99.9 | 92 / 162 / 179 | 86 / 154 / 169 |
| Write p50 / p99 / p99.9 during the deploy | 95 / 179 / 1,420 | 98 / 2,841 / 3,469 |
| Read p99 during the deploy | 172 | 2,851 |
| p99 of requests that met a handoff | 1,835 | 1,293 |
| Slowest request; refusals | 2,023; none | 3,574; none |
| Drain, median and longest | 1.8 s, 3.5 s | 2.5 s, 3.2 s |
| Deploy; moves per cell | 338 s; 1.02 | 41 s; 1.21 |
| Store writes per acknowledged write | 0.168 | 0.146 |
| Cells served again after SIGKILL / SIGSTOP | | 2.9 s / 6.8 s |

## Runs of `rumbold` that failed first

| Attempt | Outcome |
| --- | --- |
| 60 processes on one VM of 32 cores | Abandoned after 16 nodes: other jobs shared the machine. |
| VMs of 2 cores, one generator | The generator fell 18 s behind and could not connect. 3,883 attempts broke the 10 s rule; those inspected were lost connections. The cause was not established; exhausted ports on the generator are likely. |
| VMs of 2 cores, six generators | The preload [collapsed the fleet](store-congestion.md). All later baseline runs preload with a fifth of the concurrency. |
| The same, at `f3d9941` | Write p99.9 21.9 s, and 9,008 answers later than 10 s, mostly from [the accept queue](jvm-warm-up.md). |
| The same, at `b4c78e2` | Write p99.9 45.6 s, 440,000 refusals, and still 17 answers later than 10 s, from an overloaded node. |

So the baseline keeps the 10 s promise on 4 cores per node and not on 2, where network tunnels take half a core or more. No attempt lost
a write or served a stale read. On 2 cores, `4787f45` (shared logs, witness reads, batched commands) with the warm-up and the
congestion window kept every promise without a refusal, at a write p50 / p99 / p99.9 of 79 / 264 / 810 ms.
