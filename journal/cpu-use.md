# A node's CPU time

**Decision.** Periodic timers share a grid of 25 ms, and nodes use huge pages. Together they save about a fifth of an idle node's CPU time and a tenth of a
request's. **Every target is missed**: the time is spread over cold code, and the one large lever is a collector whose pauses would enter the tail.
[Sixty nodes on one machine](#sixty-nodes-on-one-machine) later showed that no option gains over 10%, and that they saturate 32 cores.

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

## Sixty nodes on one machine

Three runs had 60 nodes at 500 requests/s each, on otherwise idle VMs of 32 cores. They are easier than `rumbold`: 30,000-120,000 cells, and at most
10 requests/s for each. Options rotated over the nodes of one fleet, and a figure is the median of 10 nodes or more. **All three runs saturated the machine.**

### The roofline

A request makes 11 system calls and 3.7 context switches, with 2.9 sends and 2.5 receives. On a saturated core of its own it takes 62-77 µs. Here it
takes 580, of which the event loop has 425, the workers 100 and the collector 30-50. The kernel has 28% of the event loop's time, other native code 16%,
C2's code 51% and C1's 4%. No class has over 1.5%. The VM has no hardware counters, so it is an inference that the other 500 µs are cache misses: 60 JVMs share no compiled code,
and each of about 1,000 wakeups a second finds the caches filled by others.

A busier machine merges wakeups, so **the CPU time hardly follows the rate**: the nodes of one young fleet used 24, 24 and 26 cores at a half, three quarters and all of it.

### What each option gains

| Option | µs per request, against the default in the same windows | Why it is not the default |
| --- | --- | --- |
| G1 | 6-13% less | Its pauses |
| Shenandoah; generational Shenandoah | 0-5% less; 3-10% more | |
| Minor collections every 20 s, and major ones every 300 s | 1-10% less in one run. In a younger fleet, from 7% less to 6% more | The heap grows from 160 to 420 MB, and a new node takes those page faults while it serves |
| The JVM's default inlining | 2-8% less | The compilers need 39 CPU-seconds per start instead of 22, which costs a deploy more than it gains |
| Lower thresholds for C2 | 0-4% less | They need 36 |
| Fewer loop optimizations | 1-4% less | Within the noise |
| C1 only | 45% more | |
| Huge pages for the heap, by `MADV_COLLAPSE`, which needs no setting of the kernel | 1-6% less | It took 2 s per node under load. On one saturated core, the gain was within the noise |
| Each node pinned to 2 cores; to 1 | None; 8% less | A matter for the host |
| Cell code on the event loop, on 6 saturated nodes | 8% less | A call that hangs would stop the node |
| Batches every 9.6 ms instead of 4.8, likewise | None | |
| A classic CDS archive instead of the AOT cache, on 6 nodes | 0.65 CPU-seconds less until readiness, and no less after a minute | With ZGC only that archive holds the 2,100 lambda classes, but it has no profiles |

### What was changed

| Change | Gain |
| --- | --- |
| The generator's callers encode the history, not its writer's thread | That thread fell from 0.67 to 0.16 cores. I took its queue for the cause of the next row, which was wrong |
| The generator collects every 3 s, instead of having a soft heap limit of 2 GiB | A backlog exceeded the limit, and the collector then took 4 cores, which kept the fleet overloaded. The generator now uses 2.7-3.4 cores instead of 7-9 |
| A node of two cores has a store thread | It takes 0.2 cores from the event loop of a log's writer. Other nodes spend 14-22 µs per request on it, which was in their event loops before |
| Overdue batches are checked when one can be overdue, not every 5 ms; collectors are polled every 10 ms, not every 1 | The two had 1.4% of the profile, without their wakeups. The gain is below the noise, and was not measured by itself |
| [Nodes that slow down together](slow-machines.md#when-all-nodes-slow-down-at-once) do not flag themselves | Not measured by itself |

### The result

One run with these changes, whose JVMs were 100-240 s old. Latencies are of writes, from half of the history's files.

| Step | p50 / p99 / p99.9, ms | Cores: nodes; generator |
| --- | --- | --- |
| 15,000 requests/s | 69 / 122 / 150 | 25; 1.8 |
| 22,500 | 71 / 119 / 145 | 24; 2.3 |
| 30,000 | 99 / 572 / 800, and then seconds | 26; 2.8 |
| A deploy at 30,000, in that overload | 1,432 / 3,226 / 3,951 | |

This fleet needed 700-820 µs per request, and the two earlier ones 530-600 once their JVMs were four minutes old. I did not separate the age from the host.

**The log's writer is the first limit.** At half the rate its event loop ran for 63% of the time, and waited for a core for another 29%. In the overload, clients
left a writer as slow 736 times, and the slowest writes of the deploy had 16 different writers. Each new one must first compile that code.

Fifteen nodes on 8 cores have the same density, and served 7,500 requests/s at 63 / 103 / 126 in one run. In a second, on a busier host, I changed the scheduling for one window each:

| Scheduling | Write p99.9, ms | Store writes/s | The writer's event loop: running; waiting |
| --- | --- | --- | --- |
| Default, first and last window | 185, 210 | 614, 611 | 38%; 50-55% |
| The writer's loops at nice -10 | 145 | 805 | 51%; 15% |
| All other nodes' threads under `SCHED_BATCH` | 162 | 674 | 40%; 49% |
| A time slice of 0.3 ms for the writer; of 0.7 ms for all | 207; 487 | 615; 625 | 37-39%; 52% |

A higher priority for the writer is the most promising, but it needs a privilege, and one window is too little evidence. It is not built.

### Throughput

In one run on such a VM, one core served 12,800-15,600 requests/s in five windows, and a node of 8 cores 71,900-74,900. The latter's cores were 65-70% busy, and its
event loop 97%, so 100,000 needs that loop to take 10 µs per request instead of 13. Its profile is flat too: no method has over 5% of it, and most of the hottest first read an object that another thread has written.
