# Performance on one machine

**Decision.** Workers are woken once per event loop iteration, and start a hot cell's next query themselves. Eviction weighs idle
time by size.

**Since replaced in part.** HTTP now runs on [I/O threads](threads.md), and admission is [one queue](admission-queue.md). Reads in
these runs used the witness.

What one core, one hot cell, one large cell and a full node can do, and what limits each.

The machine is a 32-core EPYC VM. Each experiment had 5 to 11 cores for its nodes, store and generator, while other jobs used the
rest. Steal was 0-8%. Few experiments were repeated three times; each says how often it ran. Latencies are in milliseconds, as
p50 / p99 / p99.9. Every `bench` run kept all five promises unless its section says otherwise.

## Requests per core

These runs missed the target of 10,000. `first-seconds.md` and the last section have later ones.

### Roofline

| Operation, in a C program, three runs | CPU time, µs |
| --- | --- |
| An empty system call | 0.24 |
| `read` and `write` of 300 bytes on loopback TCP, with `epoll_wait` shared among 256 sockets | 11-13 |
| Waking a thread and being woken by it, on one core | 5.5-6.1 |
| The same between two otherwise idle cores | 56-63 |

A request needs one read and one write on the client's socket. Log appends, witness checks, forwards and wakeups can be shared by a
batch. So the kernel alone allows about 80,000 requests/s per core, and about 60,000 with the 4 µs of a cell method
(`cell-isolation.md`).

At low load nothing is batched and most messages wake an idle core. On six nodes, CPU per request was 943 µs at 3,000 requests/s,
460 µs at 12,000 and 254 µs at 24,000. A figure taken at low load therefore says little about capacity.

### Measurements

Each JVM, with its compiler and collector, was pinned to one core and had a heap of 2.8 GB. `wrk` sent `addItem` and `getItem` in
equal shares to 7,000 carts per node, with a Zipf-like skew. This is a closed loop that checks only the status, so it gives
capacity and no latency. The figures are responses with status 200, per second and core, in windows of 16 s after 64 s of load.
The variants ran at the same time on separate cores.

| Variant | One node, two JVMs each | Three nodes, one fleet each | Context switches per request | System calls per request |
| --- | --- | --- | --- | --- |
| One worker wakeup per invocation (7b95ecd) | 8,060-8,400 | 7,150-7,490 | 1.06 | 3.7 |
| One per event loop iteration | 8,610-9,260 | 7,610-8,290 | 0.06 | 2.3 |
| That, and a young collection every second (427a7cd) | 7,230-7,580 | Not measured | 0.07 | 2.4 |

With three nodes, two thirds of the requests are forwarded. The last two columns are for one node.

The first profile had 12% of its samples in context switches: each invocation woke a worker, which preempted the event loop, ran
for microseconds and slept again. Sharing the wakeup gains 9%. The cost is that an invocation behind a slow one waits for the next
wakeup, or for the watchdog's 20 ms tick if no other request arrives.

Collecting every second is meant to shorten the tail, and costs 17% here: the collector's share of the core rises from 4% to 18%.
G1 with huge pages reached 10,160-10,700 against ZGC's 8,950-9,370 in one shorter pair of runs without the shared wakeup.
`garbage-collector.md` explains why it is not the default.

The second variant needs about 110 µs per request, six times the roofline. Its profile is flat, with no method above 2.5%:

| Part | Share |
| --- | --- |
| Kernel, on the event loop | 24% |
| Netty and HTTP | 20% |
| Cell state: page search and copy, idempotency records | 12% |
| Routing, ownership, command queues and futures | 13% |
| Cell code, JSON and the executor | 11% |
| Compute threads | 5% |
| Collector | 4% |

Not tried: an offset table in each page instead of the linear search, a filter before the idempotency lookup (5%), an HTTP codec
without header objects, and io_uring.

### A cold node has a fraction of this capacity

On one core, the first two windows served 400-470 and 800-1,400 requests/s and refused the rest, since `wrk` sends its next request
at once. The first attempt at this measurement overlooked that. It was an open-loop ramp that offered 2,000 and then 4,000
requests/s per core to cold JVMs, before load shedding existed (5fe7621). The fleet never recovered: no request got a 429, the
accept backlog overflowed, and 854 answers took over 10 s, which breaks promise 4. A shorter ramp at 720dfaa got 429s, but most
sampled attempts still failed to connect. It was stopped without a verdict, because the generator had not begun the read-back 150 s
after the final restart.

## One hot cell

`--nodes 3 --cells 21000 --rate 1500 --hot-cell-rate 10000 --write-fraction 1` at 427a7cd; one run, three windows of 10 s, no
refusal. The cell executed 10,000 commands/s, of which 9,300-9,500 were writes and the rest rejections.

| Writes to | p50 | p99 |
| --- | --- | --- |
| The hot cell | 58-67 | 102-130 |
| Other cells on its node | 57-65 | 99-123 |
| Cells on other nodes | 49-51 | 86-98 |

## Large and small cells

`--nodes 3 --cells 12 --rate 600 --write-fraction 1` at 427a7cd; one run each, three windows of 12 s.

| Cell size | `--size-scale` | Write p50 | Write p99 |
| --- | --- | --- | --- |
| About 1 KB | 0.5 | 56-61 | 99-132 |
| 21 MB on average | 10000 | 56-57 | 99-107 |

A resident cell takes 480 bytes of heap, including one minimal entry and its idempotency record. That is the difference between the
live heaps with 102,000 and 2,000 cells. The node's own accounting gives 517.

## Failures

`tenth` at cfae537 and 7b95ecd, in two runs at 3,000 requests/s and one at 1,500. Each figure is the maximum of one fault.

| Step | Cells served again, s | Slowest request for another node's cell |
| --- | --- | --- |
| `kill` | 2.46, 1.61, 2.00 | 300, 202, 266 |
| `kill-writer` | 2.10, 1.75 | 200, 156 |
| `pause:8s` | 5.91 | 175 |
| `pause-writer:8s` | 7.03, 6.28 | 270, 239 |

The runs did not record whether the failed node was also a witness.

## 2 GB per node

One deploy of `heavy` at cfae537, with a memory limit of 3,500 MiB: the median drain took 5.8 s and the longest 7.5 s. Writes took
52 / 96 / 123, the slowest request 234, and nothing was refused.

Balancing by share of the hash space left between 1.6 and 3.3 GB on a node. The preload reached only 39 MB/s on 10 cores: its first
5.1 GB caused 27.5 GB of layer writes, 22.6 GB of layer reads and 9.9 GB of log writes.

## Full nodes

No shard returned to a node in any of these runs.

The whole `memory` workload at a fill of 0.95 ran once, at cfae537, with 12 nodes on 10 saturated cores. Its deploy had no refusal
and 1.09 moves per cell, with writes at 81 / 997 / 1,975. Builds shared the cores during its first steps, where the schedule lag
reached 3.6 s and 2,100 attempts got 503 or 504. The run broke promise 4 with 488 late answers; the examples in its report all
date from those steps. It has not been repeated.

One of its nodes had 199 pending loads and only 1,854 cells resident, of about 7,000. That suggested two causes:

- Small loads shared 2 MiB of buffers, and each reads a block of 64 KiB per layer, so only about ten ran at once.
- LRU evicts thousands of 2 KB cells to make room for one large cell, and each of them later costs a load.

A steady-state comparison seemed to refute both: with both changed, write p99 went from 208 to 205. They matter only when a deploy
or a crash raises the miss rate. One run each of `--workload memory --nodes 6 --cells 42000 --rate 3000 --memory-fill 3`, with one
seed:

| Figure | 2 MiB (7b95ecd) | 6 MiB and a bounded queue (427a7cd) | That, and eviction by idle time × size |
| --- | --- | --- | --- |
| Store reads/s in steady state | 920 | 951 | 597 |
| Writes during the deploy | 67 / 3,480 / 4,184 | 82 / 1,300 / 1,571 | 92 / 415 / 955 |
| p99 of requests that met a handoff | 3,500 | 751 | 1,220 |
| Longest drain, s | 9.7 | 1.8 | 2.9 |
| Cells served again after a kill, s | 2.6 | 2.9 | 3.0 |
| p99 of other nodes' cells after it | 7,311 | 1,210 | 418 |
| Responses with 503 or 504 | 84 | 0 | 0 |

Unit tests shared the cores during most of the first column's deploy, but not during its kill.

The last variant scores all cells of random shards until it has 2,000, since a sample of 12 rarely contains a large cell. It caps
the size at 128 KiB, so that a hot 20 MB cell stays resident. It is the chosen design.

## Three runs on an idle VM

`docs/performance.md` of 9fe86a9 has the figures. These are the options of `bench`, where `FOUR` is `--nodes 4 --cells 28000 --rate 2000`:

| Experiment | Options | Scenario |
| --- | --- | --- |
| Baseline | `--launcher BASELINE/bin/cellfleet --preload-concurrency 900` | `warmup:15s,steady:15s,deploy,kill,pause:8s` |
| Routing | `--route-to-owner` | `warmup:15s,steady:15s,deploy` |
| `heavy` | `--workload heavy --nodes 2 --cells 14000 --rate 1000 --memory-fill 0.4` | `warmup:8s,deploy` |
| `memory` | `--workload memory FOUR`, also with `--memory-fill 3` | `warmup:10s,deploy,steady:10s` |
| Throttled | `FOUR --write-rate 150 --read-rate 300` | `warmup:10s,deploy` |
| Hot cell | `--nodes 3 --cells 21000 --size-scale 0.25 --rate 1500 --hot-cell-rate 10000 --write-fraction 1` | `rate:0.3:5s,warmup:8s,steady:12s` |
| Cell size | `--nodes 2 --cells 12 --rate 600 --write-fraction 1 --size-scale 0.5`, or `10000` | `warmup:8s,steady:10s` |

- Three sets of 8 cores each ran the three `tenth` variants with one seed, in different orders. Steal hit the first run of every set.
  In that period the `--route-to-owner` deploy had 6 refused attempts. Their status was not kept, so the cause is unknown.
- Read p99 during a deploy misses 10 ms in every run: 18-28 on 8 cores without steal, and 10.3-13.4 on 14 cores at half the rate.
- During a pause of 8 s, write p99 over all requests is 7.4-7.6 s, as in the baseline, although the cells are served again after
  5.4-6.1 s. The likely cause is the requests that wait in the paused entry node.
- Two of nine throughput windows on three nodes were below 10,000. One run's first window on one node was not kept.
- The hot cell acknowledged 7,600-10,070 writes/s; cell code rejected the other commands.
- The time limit ended a further `heavy` run in its preload, and left no time for a third throttled run.

## The peak of six nodes

Unless stated, these are runs of `tenth` on an idle 32-core VM, in stages of 8 s.

### Profile

At 62,000 requests/s (d154ebd), the generator used 3.8 cores, the store 0.4 and the nodes 7.4: event loops 5.8, workers 1.0,
collectors 0.3 and compilers 0.1. Every event loop was 93-99% busy, so neither the hottest cell's owner nor a log writer is the
limit alone. They are already about 80% busy at 24,000, where batches are smaller.

The event loops' samples, at 21,000 requests/s on 10 shared cores:

| Part | Share |
| --- | --- |
| Kernel: responses 11%, reads and polling 7%, peer writes 5%, waking workers 2% | 27% |
| Netty's own dispatch, and decrypting peer input | 12% |
| Encoding and decoding HTTP | 8% |
| Copying and encrypting peer output | 5% |
| Creating and applying changes, and the idempotency lookup | 6% |
| Finding the cell in its shard's `TreeMap` | 3% |
| Signing store requests; up to 7% on a log writer | 2% |
| The sweep for HTTP timeouts, which now skips idle connections | 2% |
| Routing, futures, Protobuf and the rest, with no method above 1.5% | 35% |

### What limited the search

Old and new alternated three times in each row.

| Cause | Change | Figure | Old | New |
| --- | --- | --- | --- | --- |
| Only the event loop released a cell's eight query slots, so the hottest cell's reads queued | The worker dispatches the next query (1749748) | Read p99 at 68,000 requests/s | 943, 2,812, 942 | 145, 127, 186 |
| A step in load opens connections, and each doubling of the file descriptor table blocks its thread for 12-32 ms | The launcher grows the table, for the generator too (c13d9e5) | Write p99 in the 4 s after a step from 9,000 to 18,000, with 3 nodes on 10 shared cores | 184, 192, 267 | 105, 116, 140 |
| After such a step, the admission limit reflects the earlier load | It falls by at most a tenth per period, and overload is confirmed only after 600 ms | Refusals after a step from 24,000 to 48,000 | 32,353, 1,193, 191 | 0, 3,555, 0 |

Only the first half of the last change was adopted (cd4f818); its own gain was not measured. In a deploy of `tenth` on 10 shared
cores, write p99.9 was 142, 153 and 143 without the first two changes, and 210, 147 and 145 with them. The 210 is unexplained.

### What did not help

- Generational Shenandoah with huge pages seemed to double the peak, from 31,000 to 62,000. But it ran second on a new VM, whose host
  supplies each page at its first use. Once the memory had been touched, ZGC also reached 62,000.
- `-Xms2g -XX:+AlwaysPreTouch` removed up to 39,000 page faults a second from the event loops. Its one search reached at least
  68,000, within the 62,000-74,000 of three searches without it at 9d7df9f. `-XX:+UseTransparentHugePages` with ZGC reached 44,000 in one search.
- Stages that failed with no refusal and a low write p99 were first blamed on the harness. They were the hottest cell's reads.
- Netty's pooled allocator without leak sampling left the generator at 3.5-3.7 cores for 48,000 requests/s, against 3.4-4.0.

`bench/throughput` with three nodes, five fleets at once, nine windows each. No difference exceeds the noise:

| Variant | Requests/s per core | Median |
| --- | --- | --- |
| 80b609f | 9,230-11,620 | 10,380 |
| 1749748 | 9,820-11,330 | 10,190 |
| That with a `HashMap` beside the shard's `TreeMap` | 9,050-11,380 | 10,430 |
| That without signing, as the bound on a faster signer | 9,060-11,430 | 10,440 |
| That without Netty's recycler and buffer access checks | 9,440-11,890 | 10,340 |

### What remains

At 2c549bf the search ends at 57,000-62,000 because admission control refuses, with a write p99 of only 299-686 in the failed stage.
Its tighter limit serves real overload. Beyond that, a node has one event loop, which needs about 90 µs per request, and 20 of the
32 cores are idle. Moving HTTP sockets to their own threads would take about a third of that off the loop, but adds wakeups at
low load; it was not tried. The rate per core with forwarding meets 10,000 on an idle VM, and misses it with steal or busy neighbours.

## Against the release and the baseline

`tenth` ran `warmup:15s,steady:15s,deploy,kill,pause:8s` three times per build, with at most 2.1% steal. Each pair of builds ran at the same
time on separate cores of one idle VM, and swapped cores between runs. That exposes both to the same noise, but is not alternation.

| Build; cores | Steady write p99 | Deploy: writes | Deploy, s | Served again after SIGKILL | Slowest in the pause |
| --- | --- | --- | --- | --- | --- |
| 6349eab; 10 | 82-90 | 51-53 / 90-95 / 112-129 | 47 | 925-1,581 | 1,124-1,267 |
| b4c78e2; 10 | 153-156 | 86-88 / 165-175 / 258-302 | 32-33 | 2,128-2,836 | 6,865-7,270 |
| 38b767e; 16 | | 50-51 / 88-99 / 114-162 | | | |
| 9fe86a9; 16 | 142-164 | 50-53 / 94-112 / 135-167 | 50-52 | 1,504-1,772 | 4,989-6,218 |

The pause causes more refusals than in 9fe86a9, 519-629 against 98-316, because the resumed node answers its backlog with 503.

Three deploys of `rumbold` with all 60 nodes on that VM gave 71-73 / 144-160 / 232-244, in 477-485 s and with 1.33-1.39 moves per cell. The nodes
used 25 of the 32 cores. Without a deploy they gave 66 / 111 / 134 at 795 µs of CPU time per request, and 9fe86a9 gave 69 / 165 / 201 at 827 µs.
