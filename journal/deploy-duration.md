# A shorter turn for each node

**Decision.** A node joins while it warms up, and only its readiness waits. The default shutdown delay ends once steady clients have left, and a health check can
declare its detection time. A turn fell from 7.4 to 6.0 s on a shared machine. [A second design](#overlapping-the-waits-for-the-store) took `tenth` from 6.6 to 5.7 s
per node, so **the target of 5.5 s is still missed**.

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

## What remained after that

Of 6.0 s: the drain 1.7, retiring 0.45, the exit 0.3, the JVM and the application 1.4, and the join 2.1. Drains lengthen from 1.0 to 2.3 s during a deploy, probably because
their targets are new JVMs on shared cores.

- The bucket's probe has four round trips. One could go, but it shows that a GET's ETag works in a condition.
- Starting the probe and the lease before the application has loaded would write to the bucket for a version that cannot start.
- ZGC's AOT cache holds no linked classes in JDK 25. My comparison with other collectors was void, because their caches did not match the heap size.

## Overlapping the waits for the store

A throwaway program ran deploys on core's `TestFleet`, in virtual time, with 20-150 ms per store request and 200 commands/s, and printed each request.
It has no CPU time and almost no state. It gave 37 s for six nodes, where `tenth` takes 39-41.

**I had blamed the drain on cold JVMs, wrongly:** it took 1.9 s in virtual time too. A new node accepted three moves at once, so that requests do not wait behind
state transfers. But a move mostly waits for the store: the successor's name, its mark and a commit. That limit also explains why ten concurrent moves had meant only five.

| Change | By itself, means of 30 restarts in virtual time |
| --- | --- |
| The probe continues when a race has its winner, and checks the losers meanwhile | Join 1.57 to 1.42 s |
| The first three races with a peer run concurrently, at delays of -50, 0 and 50 ms. Any double success still refuses it | Join 1.57 to 1.44 s; with both, 1.26 |
| A new node's limit of three counts only the moves that still send state. The source's limit stays six | Drain 1.90 to 1.19 s |

`bench --workload tenth --scenario warmup:15s,deploy`, on an otherwise idle machine of 32 cores, three alternating runs each. The first had 2% steal.

| | c45fbee5 | With the three changes |
| --- | --- | --- |
| Duration, s | 40.8, 39.0, 39.9 | **34.7, 34.4, 34.0** |
| Median until drained; until the exit; start to ready, s | 1.9-2.1; 2.5-2.8; 2.8-3.1 | 1.2-1.3; 1.9-2.1; 2.7 |
| Write p99.9, ms | 104, 103, 97 | 99, 98, 101 |
| Write p99; slowest | 83-86; 159-166 | 83-85; 140-160 |
| Moves per cell | 1.22, 1.18, 1.23 | 1.21, 1.24, 1.21 |
| Shards that a drain had to return to a recent owner | 0, 0, 1 | 4, 4, 0 |

Nothing was refused. I did not trace the last row. Both columns' p99.9 exceed the 91-94 ms of ceed451f, whose runs had 10 s more load before the deploy; I did not separate the two causes.

**Of 5.7 s per node,** the gate's observation of the canary is 0.9, since six nodes share its 5.3 s. Sixty would take about 4.9 s each. The drain is 1.25, the retirement and the exit 0.8,
the JVM and the application 1.0, and the join on a cold JVM 1.7. The warm-up's minimum of 2 s would allow about 0.3 s less.

| Not done | Why |
| --- | --- |
| Writing the lease during the probe | A node on an unusable bucket would leave a lease at each start, and count as a failed canary |
| Contacting peers before the marker exists, or listing them twice | One round trip, for another order of the protocol or another LIST |
| Reading the lease's mark beside its write | One round trip. It seems safe, and is the next step |
| A shorter observation of the canary | It weakens the gate |

### Moves per cell

The first node's cells can only go to old nodes, so six nodes need 1.167. The canary then gets half a share. With the second node's share it would exceed the limit of 1.3, and
the excess moves twice. Three seeds each, in virtual time:

| Design | Moves | Cost |
| --- | --- | --- |
| As it is. **Kept** | 1.17-1.21; before the changes, 1.20-1.22 | The target of 1.2 is missed |
| The canary gets a quarter of a share | 1.16-1.18 | The gate has half the samples of a rare method |
| A successor may have 1.5 shares | 1.16-1.17 | The newest JVM has 50% more load and state until the deploy ends |

Neither is worth 3% of the moves. With 60 nodes, the excess is under 0.01.

### Event streams in the warm-up

The warm-up ends by time, so its streams can only compete for CPU. A node joined one peer on four cores, seven times each and alternately, beside other fleets on the machine.
With streams it was ready after 3.0-3.9 s (median 3.1) and 9.9 CPU-seconds, and without after 2.7-4.1 s (3.4) and 10.5. So no cost showed, and they stay. Their gain is still unmeasured.

### A joining node that loses all peers

`JoinScenarios` still misses its 10 s on a saturated machine: 11.6 s, beside the rest of CI. The join is not the cause. In one log from eight cores of its own, the node
joined, fenced a peer 1.9 s later, had recovered its log after 3.3 s, and claimed the first shard after 3.6 s. It logged slow requests until at least 7.9 s, presumably while the cold
JVM loaded all cells and served the backlog. That run's verdict was not captured, and nothing was changed for this case.
