# What a node does in its first seconds

**Decision.** Lower inlining limits, a young collection every 4 s and a warm-up of 2 s. They shortened the tail of reads on a new
node, and not that of handoffs.

**Since replaced in part.** Reads in these runs used [the witness](witness-reads.md), which is no longer the default.

## Problem

Despite the warm-up (`jvm-warm-up.md`), read p99 on `tenth` rose from 5-9 ms to 24-36 ms in a deploy.

## Findings

They come from async-profiler, the JVM's logs, and each thread's CPU time and page faults, read from `/proc` twice a second. The
fleet was `bench --nodes 4 --cells 28000 --rate 2000`, with each new JVM pinned to four cores of a shared 32-core EPYC VM.

| Suspect | Finding |
| --- | --- |
| Interpretation | 7% of the event loop's samples. Another 23% were in C1 code. |
| Deoptimization | 10-20 a second after readiness, so the warm-up's profiles fit real traffic. |
| Class loading | About 100 classes after readiness, of 8,600. |
| C2 | It used one to two cores for 4 s after readiness. |
| Page faults | Up to 50,000 in half a second of a transfer, which took the heap from 80 to 546 MB. |
| ZGC's entry barriers | 6% of the event loop's samples. A collection sends each compiled method through a slow path at its next call. The likely cost is the path's `cpuid` instruction, which traps to the hypervisor and takes 7 µs here. |
| ZGC's initial heap | It is committed before `main`: 0.5-3 s for the default of 2 GB on this machine. Unchanged; the runs below set `-Xms256m`. |

## Changes

| Change | Reason | Cost |
| --- | --- | --- |
| Lower inlining limits | C2 finishes sooner | None found in throughput |
| A young collection every 4 s, not every second | Fewer entry barriers. The first one frees the warm-up's pages for the transfer. | More memory is touched in a burst; not measured on the VMs of `tail-latency.md` |
| A warm-up of 2 s, not 1.5 s | The first half of it mostly loads classes | Ready 0.5-0.7 s later |
| Peer requests are parsed without copying | One copy fewer of a handoff's state on the event loop | Its gain was not measured |
| Netty's pooled allocator, without leak sampling | Less CPU per request | A buffer leak in production is not logged |

Old and new options alternated in one fleet; both had the new parser. The figures cover the requests that a new node received or
owned in its first 6 s, one number per restart:

| Options | Read p99, ms, handoffs aside | Slowest request that met a handoff, ms | C2 CPU in the first 3 s, s |
| --- | --- | --- | --- |
| Old | 22, 23, 77, 22, 31 | 185-224 | 3.3-4.5 |
| New | 23, 11, 19, 12, 10, 18 | 155-234 | 1.2-2.1 |

Three successive deploys of `tenth`, on 24 shared cores:

| Options | Steal | Read p99, steady and deploy, ms | Handoff p99, ms | Median start, s | Deploy, s |
| --- | --- | --- | --- | --- | --- |
| New | 0% | 4.8, 7.1 | 192 | 4.2 | 43.5 |
| Old | 0.3% | 7.5, 21.2 | 192 | 3.5 | 37.6 |
| New | 6.9% | 11.9, 23.1 | 210 | 4.5 | 45.5 |

Reads gain. Handoffs do not on one machine, where the store's latency dominates them.

## Each option by itself

Two fleets ran at once on another VM, which waited for its host for 11-32% of its CPU time, so this table shows only directions.
All rows but the first and the G1 rows collect every 10 s.

| Variant | Read p99 per restart, ms |
| --- | --- |
| A collection every second | 47, 115, 123, 168, 294 |
| Every 10 s | 50, 63, 68, 88, 132, 153 |
| Lower inlining limits | 27, 45, 52, 57, 141 |
| A warm-up of 2.2 s | 46, 50, 57, 90, 131, 139 |
| C1 only | 21, 33, 50, 67, 80, 253 |
| One C2 thread | 36, 77, 151, 359 |
| G1 with huge pages and a young generation of 32 MiB | 127, 185, 283, 341 |
| That, lower inlining limits and a warm-up of 2.7 s | 50, 56, 69, 89, 111, 120 |

Not tried: a collection triggered by allocated bytes.

## Throughput

`bench/throughput`, in successful requests per second and core, as the range of all windows:

| Setup | Old options | New options |
| --- | --- | --- |
| Three nodes, three runs on an idle VM | 7,950-12,090 | 11,290-13,380 |
| One node and 900 connections, likewise | 8,100-9,520 | 8,780-9,730 |
| One node and 1,800 connections, on the shared VM; one old run and three new | 3,470-6,730 | 8,990-11,020 |

The second row was a mistake: four cores gave the same rate, because a node without a witness confirms reads in the bucket, and 900
connections then cannot send more. With 1,800 the node sheds load, `wrk` repeats each refused request at once, and the refusals take
CPU: up to 3,400 a second with the new options and 10,600 with the old, which exaggerates the gain.

Single options were compared only on the VM with steal, in three runs of one node. Against 4,320-6,310 with a collection every 10 s,
the Netty options gave 4,970-7,240, lower inlining limits 4,250-6,790, G1 6,130-7,130 and C1 alone 1,220-4,500. A collection every
second gave 5,000-5,880, so the 17% of `single-machine-performance.md` did not show there.

The profile is still flat. `send` and `recv` take 20%, the idempotency lookup 3%, and signing store requests 3%. Hashing idempotency
keys (0.3%), copying the request in `Router` (at most 0.4%) and waking workers (0.5%) are below the noise, and were left alone.
