# The heap guard quarantined correct cells for memory that others retained

**Found by** an independent model tester of the [heap guard](heap-filling-cell.md), and by a burst of [large results](../memory/large-command-results.md).

**Symptom.** While other cells filled the heap, a command with 180 MB of garbage and under 1 MB of live objects got `cell_memory_exceeded`, and its cell
was quarantined for 30 s.

**Cause.** The guard blamed a call by its allocation, garbage included. And the JVM's own `OutOfMemoryError` blamed whichever call got it.

**Fix.** The JVM cannot tell what a thread retains, so the guard measures the heap after a full collection, stops the call, and collects again. It blames the cell
only if that frees an eighth of the heap more than anything else can have: the allocation of each call that ran meanwhile (`AllocationAccount`), and
three times the reserved results. Other calls that allocate much wait for the measurement. For the JVM's error, the first figure is the heap without its reserve.
Every other call gets 429.

In each run, one and then eight cells retained arrays of 1 KB and then 1 MiB without end, and were retried, beside such a correct query. The heap had 384 MiB, on three busy cores.

| Version | Runs | Correct calls blamed | Until all eight were quarantined |
| --- | --- | --- | --- |
| Before | 1 | 6 | 7-8 s |
| Other calls counted only from the end of the first collection | 1 | 1 | 10 s, and over 12 s |
| Counted from its start | 3 | 0 | 7-15 s, and twice over 25 s |
| Waiting calls do not time out during a measurement | 3 | 0 | 13-16 s, and four times over 25 s |
| Running calls wait for it too (kept) | 3 | 0 | 10-24 s, and once over 25 s |

A single such cell was quarantined within 2 s in every run, and no node exited.

**What remains.** Memory that the node itself frees between the two collections, as by an eviction, counts for the call. The fixed limit of a call's
allocation still includes garbage. It depends on no other cell, and a limit on retention would need full collections on a healthy node.

**Test.** `HeapGuardTest.blamesNoCallForMemoryThatOthersRetain`, whose two cases failed before.

**Cost.** A second full collection, during which calls that allocate over 1 MiB wait for up to 1.5 s. Several defective cells at once are quarantined
later, as above, and other large calls get 429 meanwhile.
