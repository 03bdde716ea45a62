# The collector, and running out of memory

**Decision.** Nodes run ZGC. An `OutOfMemoryError` in cell code fails only that call; anywhere else it ends the process.

**Since replaced in part.** Its default schedule and sizes were [later changed](tail-latency.md).

## Problem

A read takes a few milliseconds, so any longer pause is in the tail. A new node is the worst case for a copying pause: everything
that it receives in a handoff survives.

## Measurements

`jvm-warm-up.md` gives the method and its noise. A new node on two cores, 70 MB of state, a heap limit of 2 GiB, three restarts:

| Collector | Start to ready, s | Read p99, ms | Longest safepoint, ms |
| --- | --- | --- | --- |
| ZGC | 5.4, 5.1, 4.9 | 109, 148, 291 | 16, 11, 14 |
| G1 | 4.2, 4.3, 3.9 | 180, 123, 111 | 46, 48, 68 |

Single restarts with a store latency of 1-2 ms:

| Options | Read p99, ms | Longest safepoint, ms |
| --- | --- | --- |
| G1 | 105 | 57 |
| G1, `-Xms1g`, huge pages | 197 | 127 |
| G1, a young generation of 16 MiB, a 10 ms goal, C2 at nice 10 | 98 | 15, and 240 in total |
| Shenandoah, `-Xms1g`, huge pages | 300 | 39 |
| ZGC, `-Xms1g` | 103, 132 | 8, 9 |
| ZGC, `-Xms8m`, C2 at nice 10 | 142 | 20 |
| ZGC, 512 MiB touched in advance, C2 at nice 10 | 206 | 8 |

A larger initial heap was expected to help, and made G1's pauses longer: more state survives each young collection.

Warm nodes, one per variant in one fleet at 12,000 requests/s, in three windows of 10 s. A request counts half for its entry node
and half for its owner, and compiler threads are excluded. One of the nodes also wrote the shared log, which is not corrected for.

| Variant | CPU per request, µs | Owner of the slowest 0.1% of reads, in two windows |
| --- | --- | --- |
| ZGC | 189, 183, 187 | 2%, 3% |
| G1 | 206, 197, 196 | 56%, 56% |
| ZGC, C1 only | 299, 321, 307 | 43%, 41% |

The kernel took a third of the ZGC node's time. Its profile of 120 Java samples was flat.

The comparison at 2 GB per node failed, because after the first restart the shards collected on the node that was never restarted.
That first restart used ZGC and a heap limit of 8 GiB: it received 74 shards within 9 s, with a read p99 of 88 ms and a longest
safepoint of 26 ms. G1 received 33 shards, with 145 and 77 ms. Serial and Parallel have no valid measurement.

## Design

ZGC with default sizes. It costs no more CPU here, and a warm node stays out of the tail. It starts about 1 s later than G1: in
JDK 25 its AOT cache holds no heap objects, and classes load on demand. G1 with a small young generation matched it on a new node,
but paused 3% of the time.

## Running out of memory

With `-XX:+ExitOnOutOfMemoryError`, `new long[1 << 30]` in cell code ended the node, and a retry would end the next owner.
Checking array sizes in the instrumentation would miss allocations inside the JDK, such as `"x".repeat(1 << 30)`. So the flag is
gone: a worker turns the error into `cell_memory_exceeded`, and every other handler that catches all exceptions halts the process.
Netty reports some only to its log, so a log filter covers those. A cell that fills the heap without exceeding it can still make
one of the node's own allocations fail.
