# Cell code that filled the heap ended its node

**Found by** the [work on the collector](../../garbage-collector.md), and documented as a limit.

**Symptom.** A command that adds arrays to a list without end was sent to one cell or to eight at once, with arrays of 1 KB or 1 MiB. A node with a heap of
384 MiB exited in three of those four runs, and one with 1 GiB in the only run with eight cells that was made.

**Cause.** The watchdog checks allocation every 20 ms, and permits each call 256 MiB. Once the heap is full, the JVM fails whichever thread allocates
next, and an `OutOfMemoryError` outside cell code ends the process.

**Fix.** The cancellation checks in cell code also sample the worker's allocation (`HeapGuard`). After each further MiB, a call waits while less than a
reserve of the heap is free. If a full collection does not free the reserve, the call fails: with `cell_memory_exceeded` if it retains an eighth of the
heap, and otherwise with 429. A call that waits for 500 ms also gets 429.

The first version took its first sample at a call's 32nd check. One node exited in 16 runs of five bursts, with eight cells and arrays of 1 MiB on the small
heap. Sampling now starts at the first check.

**What cannot be fixed.** The JDK's own code has no checks, so one call into it, such as `"x".repeat(n)` or a copy of `nCopies`, can still take all free memory.
The JVM has no heap limit per thread, so only a separate process for cell code could contain that.

**Test.** `HeapGuardTest`. Its `stopsLoopWithinTheJdkBeforeTheHeapIsFull` is expected to fail.

**Cost.** Each check also decrements a counter, and a call's first few and every 32nd read the thread's allocation; that time was not measured. On a nearly full heap, calls that
allocate over 1 MiB wait for the collector.

**A bug of this fix.** An independent model tester of it found that cell code could catch the guard's error, as `catch (Exception e)` around
`Method.invoke` does, and 13 of 157 commands then stored their fallback value. The guard now remembers its error, and the call fails with it
whatever cell code did. `HeapGuardTest.stopsCallBeforeTheHeapIsFull` has both forms, which fail without that. Two more bugs have their own entries: [blame for garbage](heap-blame.md), and a
[caught error of the JVM](caught-heap-error.md).
