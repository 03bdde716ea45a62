# Warming up a new node

**Decision.** A new node runs a temporary fleet with a built-in cell type before it joins, and starts from an AOT cache. The
largest gain came from accepting more connections per iteration.

**Since replaced in part.** The warm-up [now lasts 2 s](first-seconds.md), and the listener [accepts its whole
backlog](response-deadline.md). A node now [joins during it](deploy-duration.md).

## Problem

In a deploy, each new JVM receives a whole node's shards (70 MB) and its share of the clients in its first second. From cold, CPU
per request in successive 6 s runs was 1,504, 562, 150 and 126 µs. A deploy of 60 nodes in 8 minutes leaves about 4 s from process
start to readiness.

## Method

`bench --nodes 4 --cells 28000 --rate 2000`, with `deploy:2` repeated. A wrapper given as `--launcher` pinned node0 to two cores
and started it with the next variant each time; node1 then drained into it. The figures cover only requests that node0 received or
owned in its first 7 s of readiness (9 s in the first experiment), without those that touched node1. They are the worst part of a
deploy, not the fleet's percentiles. The machine, a 32-core EPYC VM, ran other jobs, some on the same cores (load average 15-70),
so differences below a factor of two are uncertain. Each number is one restart.

## The largest cause was not the compiler

With a warm-up and an AOT cache, read p99 was still 1,286 and 2,443 ms, against 2,140 and 2,569 ms without. Latency at the new
entry node was bimodal: about 100 ms, or seconds. That pointed to the accept queue. Netty 4.2's epoll transport accepts one
connection per event loop iteration, iterations are long during a shard transfer, and clients open more connections when responses
are slow. With up to 64 accepts per iteration the same variant gave 105 ms, and none of 46 later restarts exceeded 390 ms.

## Each change by itself

Store latency 20-150 ms, shared logs and witness reads, ZGC, a warm-up of 2 s, variants in rotation:

| Variant | Start to ready, s | Read p99, ms | Write p99.9, ms | Event loop CPU in 10 s, s |
| --- | --- | --- | --- | --- |
| Neither | 4.7, 4.3, 4.7 | 218, 288, 386 | 359, 423, 562 | 3.9-4.2 |
| AOT cache | 4.1, 4.0, 3.9 | 185, 284, 265 | 316, 505, 462 | 3.8-4.2 |
| Warm-up | 5.1, 5.3, 5.4 | 220, 62, 176 | 340, 285, 398 | 2.2-3.1 |
| Both | 5.4, 5.1, 4.9 | 109, 148, 291 | 324, 324, 355 | 2.7-3.0 |
| Both, and one 64 KiB read per peer connection and iteration (chosen) | 4.9, 5.2, 5.6 | 70, 106, 157 | 190, 185, 312 | 2.7-2.9 |
| Both, C1 only | 4.5, 4.7, 4.9 | 54, 38, 52 | 213, 208, 182 | 2.4-2.5 |

The CPU column counts from process start, so variants that are ready later served for less time. With the default warm-up of 1.5 s,
the chosen variant was ready after 3.9, 4.4 and 4.1 s; joining takes 1.0-1.8 s of that, and the warm-up continues meanwhile.

## Design

| Decision | Alternative, and why not |
| --- | --- |
| Complete nodes that replace each other under load | Calling the executor alone leaves HTTP, peer transport, log and handoff interpreted. |
| A built-in cell type takes the load; the application's classes are loaded and linked, not initialized | The first design called the application's methods with synthetic arguments, and the tables above measure it. A command that called a mock payment service charged it 2,160 times from one starting node. Exercising only the application's codecs would still run its record constructors and accessors. Blocking I/O in cell code needs a complete list of the JDK's entry points, since JDK 24 has removed the security manager. The cost: the application's own methods start in the interpreter. |
| The real S3 client against the embedded local store | An in-memory `ObjectStore` would be a second implementation, leave the client cold and enter the type profiles. |
| A thread group identifies the temporary fleet | Its log events and failures would otherwise need a flag throughout the core. |
| The cache's name holds a checksum of the jar, the JDK and the collector | The JVM compares only the jar's size and modification time. |

## What did not help

These ran with a store latency of 1-2 ms and reads confirmed by the bucket, once or twice each, so they show only large effects.

| Attempt | Read p99, ms | Without it | Comment |
| --- | --- | --- | --- |
| All compiler threads at nice 19 | 6,229 | 1,286, 2,443 | Before the accept fix. C1 gets no CPU either. |
| C2 alone under `SCHED_IDLE` | 197 | 1,286, 2,443 | Before the accept fix. The longest safepoint doubled, and on a saturated host a starved thread could delay one past the lease. |
| C2 alone at nice 10 | 85, 188 | 103, 132 | No consistent gain with ZGC; 141 against 300 with Shenandoah. |
| C2 thresholds times 10 | 245 | 253 | Saves 5 s of compilation, but methods stay in the slow profiling tier. |
| `-XX:+AOTCompileEagerly` | 103 | 85, 188 | |
| Ignoring the cache's method profiles | 253, 246 | 300, 141 | The profiles had no measurable effect. |

The first warm-up started its nodes one after another with 8 connections each, and waited mostly for commits: 7,300 requests in
10 s, against 32,000 with concurrent starts and 32 connections.

## What remains

A new node's read p99 is still ten times the 10 ms target. Nearly all slow requests fall in the 1-2 s of the shard transfer, when
the event loop, the compute threads and C2 compete for two cores. No warm-up of this length can finish C2's work, which took 19 s
of CPU. C1 alone has the best tail, but a warm node then needs 1.6 times the CPU (`garbage-collector.md`), so it is left to
`JAVA_OPTS=-XX:TieredStopAtLevel=1`. Pacing the transfer has not been tried.
