# A node's CPU time

**Decision.** Periodic timers share a grid of 25 ms, and nodes use huge pages. Together they save about a fifth of an idle node's CPU time and a tenth of a
request's. **Every target is missed**: the time is spread over cold code, and the one large lever is a collector whose pauses would enter the tail.

## Method

Five nodes of one fleet ran different builds and options side by side, so all had the same noise. Each got 500 requests/s for uniformly chosen carts, and saw
four processors. CPU time is from each thread's `schedstat`, 70 s after the start, without the compilers. The log's writers are left out. The fleet shared three cores of an
EPYC VM whose load average was 40-60, so compare only within one table. A quieter machine had given 560 µs and 75 ms/s for 60a4fa4.

## At 500 requests/s, and idle

| Variant, cumulative | µs per request, two windows | Idle, ms/s | Wakeups of the idle event loop, per s |
| --- | --- | --- | --- |
| Before | 807, 729 | 76 | 271 |
| Timers on a grid | 711, 731 | 66 | 150 |
| Huge pages, and an interval of 300 s for major collections | 668, 688 | 60 | 147 |
| Instead huge pages and the JVM's default inlining | 680, 613 | 61 | 152 |

An earlier fleet, without the grid:

| Variant | µs per request | Idle, ms/s |
| --- | --- | --- |
| ZGC, two nodes | 601, 662, 675 | 64, 69 |
| ZGC with huge pages | 606, 580 | 62 |
| G1 with huge pages | 495, 499 | 42 |
| Shenandoah with huge pages | It wrote the log | 57 |

The targets are 400 µs and far below 75 ms/s.

- **The grid** halves the wakeups, and I expected it to halve the idle time. But a task that runs cold costs as much as its wakeup. Under load, its gain is within the noise.
- **Huge pages** reached only the compiled code, because ZGC's heap is shared memory, for which this kernel has them off. That adds about 6 MiB. With
  `shmem_enabled=advise` the heap gets them too; that was not measured.
- **The longer interval** gained nothing, because ZGC starts major collections by itself, and is not kept. **Default inlining** may gain 5%, but its compiler used up to twice the time, which
  [a new node](first-seconds.md) cannot afford.
- **G1** saves a further sixth. It stays an option in `JAVA_OPTS`, because [it pauses for 45-68 ms](garbage-collector.md) while a node receives shards. Shenandoah has
  short pauses and ordinary pages, so it is the next thing to measure. Its AOT cache must be created with the node's heap size, or the JVM ignores it.

What remains of an idle node: heartbeats and statuses with their TLS and socket calls take about a quarter, and the periodic collections with their
entry barriers about as much. Under load, no method has over 3%; dispatch stubs and context switches lead.

## A restart

The same fleet, from each node's start through 60 s of load. Nodes started in turn, so their totals include different idle times.

| Variant | C2, CPU-seconds | µs per request afterwards |
| --- | --- | --- |
| Default | 11.4 | 690 |
| Huge pages | 11.1 | 653 |
| Without the AOT cache's profiles | 11.0 | 704 |
| C2's thresholds times 4 | 7.6 | 807 |
| Fewer loop optimizations | 12.6, as the log's writer | |

Higher thresholds only postpone the work. A restart is about 8.5 CPU-seconds until readiness, 15 in the compilers, and slow code meanwhile. The
[shorter start](deploy-duration.md) saves about one. The rest needs compiled code in the AOT cache, which JDK 25 does not have.

## One saturated core

`bench/throughput` measured the store's latency: its 1,800 connections left the core a third idle. It now prints the CPU time per request and how busy the cores are. With
3,600 connections and commits of one round trip, the node shed load instead, so the default is 2,400. One run each, with 3,600 connections and a warm-up of 25 s:

| Variant | Requests/s in three windows | µs per request | Failed, per s |
| --- | --- | --- | --- |
| Before | 9,198; 8,803; 12,516 | 109; 114; 81 | 36-857 |
| The grid and huge pages | 11,222; 12,081; 14,559 | 89; 79; 68 | 8-386 |
| The same with G1 | 11,455; 11,245; 12,345 | 87; 88; 81 | 4-83 |

The target is 16,000. Rates were still rising, so the warm-up is now 45 s. The profile is flat: sending responses 14%, workers 15%, the collector 8%, and no method over 2.5%.
