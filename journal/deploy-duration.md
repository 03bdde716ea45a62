# A shorter turn for each node

**Decision.** A node joins while it warms up, and only its readiness waits. The default shutdown delay ends once steady clients have left, and a health check can
declare its detection time. A turn fell from 7.4 to 6.0 s on a shared machine. **The target of 5.5 s is missed**, and a surge of 60 nodes was not run.

## Problem

On [60 machines](where-time-goes.md), start and join were 66% of a deploy. The join began after the warm-up, and a drained node served out 2 s.

## Measurements

`bench --nodes 4 --cells 28000 --size-scale 0.5 --rate 2000`, on 8 cores for all processes, with under 1% steal. One run each; times are means of four restarts.
The first row also has the former commit path and handoff, so only its times are comparable. No request was refused, and a cell moved 1.28-1.31 times, where four
nodes need 1.25.

| Variant | Until drained, s | Until exit | Start to ready | Turn | Write p50 / p99 / p99.9, ms | Network probe p99.9 |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 1.5 | 2.8 | 4.6 | 7.4 | 130 / 220 / 324 | 27 |
| Join during the warm-up, early end of the delay, one subcommand parsed | 1.6 | 2.6 | 4.0 | 6.6 | 63 / 121 / 152 | 21 |
| Also the three stalls below. **Kept** | 1.7 | 2.5 | 3.5 | **6.0** | 65 / 156 / 234 | 42 |
| That with `--shutdown-delay 2s --warm-up 3500ms`, which imitates the former waits | 1.6 | 2.8 | 4.2 | 7.0 | 67 / 148 / 195 | 44 |
| Kept, but with 10 concurrent moves instead of 6 | 1.3 | 2.4 | 3.7 | 6.1 | 74 / 173 / 241 | 78 |

So the early end gains 0.3 s by itself, and the earlier readiness 0.7 s. More concurrent moves shortened the drain but not the turn, and are not kept.

**The tail may have risen.** The kept variant has 39 ms more at p99.9 than its imitation of the former waits, at the same noise. But the second row, with nearly the same
waits as the kept one, has the best tail, so these runs cannot decide it. A node is now about a second colder when it gets its shards; `--warm-up 3500ms` undoes that.

A surge of two took 25.6 s instead of 28.3 s, with 1.13 moves per cell, in the second row's build. On these 8 cores the successors' starts slow the drains, so it says little
about separate machines. There, 60 drains of 1.3-2 s would take 80-120 s; that is calculated. With 24% steal, a surge of three got 523 refusals.

Two runs elsewhere had the second row's changes, but not the fixes of the stalls. `tenth` on an otherwise idle machine took 1.9-2.0 s until drained, 2.9-3.0 s until the
exit and 3.5 s to become ready, in three runs. **On 60 VMs with 12% median steal, a turn took 8.7 s**, against 8.4 s before at 5%: the drain 2.7, the exit 0.5, the JVM 1.9 and the join 3.0.

## What each change is

| Change | Finding |
| --- | --- |
| Join during the warm-up | The join is 16 store round trips in sequence, 1.4 s, and over 2 s on a cold JVM. So it, and not the warm-up, now sets the time |
| Early end of the delay | I expected a second. But the drain takes most of the 2 s, and retiring and exiting follow it |
| One subcommand parsed | picocli inspected all twenty by reflection: 0.3 s, and now 0.15 s |
| Stall: the heap's first 640 MiB were one array | Its commit blocked every safepoint, and the main thread stood still for 0.25-0.37 s. It is now 80 arrays |
| Stall: peer TLS | It took 0.45 s after the application's loading, 80 ms of that to encrypt a key for a store in memory. It now starts first, on its own thread |
| Stall: the exit | The JVM waits 0.3 s for a thread in a system call. Under `bench` and `dev`, one read stdin. An idle node's stop fell from 1.1-1.3 to 0.7-0.9 s. Other nodes never had this |
| A CA bundle was read unbuffered | About 0.4 s for a system's bundle. The runs above had none |
| `allowStarting` at the gate | A successor that starts ahead closed the gate for the drains that it was meant to overlap. Not measured by itself |

## When a stop is safe

| Option | Result |
| --- | --- |
| End after any silence | An idle node cannot tell whether its load balancer has noticed |
| End after steady traffic has stopped for 0.5 s, with nothing in progress, and after a failed check if something polls | Chosen, for the default delay only |
| The same instead of the 6.5 s for checks of the cell port | A second load balancer with little traffic may not have noticed |
| Estimate from the observed interval, without the minimum of 2 s | Several checkers look like one fast one |
| The check declares its time: `/readyz?detectionMs=N` | Chosen. The number stands beside the settings that determine it, and each checker has its own |

`examples/deploy-scenario/run` took 12.2-13.4 s per node behind HAProxy's default checks, and 8.9-9.9 s with checks every 250 ms and a declaration, on three busy cores.
Neither failed one of its 20,000 and 13,200 commands.

## What remains

Of 6.0 s: the drain 1.7, retiring 0.45, the exit 0.3, the JVM and the application 1.4, and the join 2.1. Drains lengthen from 1.0 to 2.3 s during a deploy, probably because
their targets are new JVMs on shared cores.

- The bucket's probe has four round trips. One could go, but it shows that a GET's ETag works in a condition.
- Starting the probe and the lease before the application has loaded would write to the bucket for a version that cannot start.
- ZGC's AOT cache holds no linked classes in JDK 25. My comparison with other collectors was void, because their caches did not match the heap size.
