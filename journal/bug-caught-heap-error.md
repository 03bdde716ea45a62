# Cell code stored its fallback after the JVM refused an allocation

**Found by** an independent model tester of the fixes to cell execution.

**Symptom.** While other cells filled a heap of 1 GiB, a command allocated one array of 80 MB inside `catch (Exception e)` around `Method.invoke`. It
stored its fallback value, and got 200.

**Cause.** The array exceeds the [heap's reserve](bug-heap-filling-cell.md), so the JVM threw the error. The guard remembered only its own.

**Fix.** The class loader inserts a call into each `catch` block of an application and its libraries. If the exception is the JVM's `Java heap space`, or
has it as a cause, the call fails with that error whatever cell code does next: with 429, or `cell_memory_exceeded` if it is [to blame](bug-heap-blame.md).
After the change, 40,779 classes of libraries passed the JVM's verifier, and none failed it.

**What remains.** The runtime does not see an error that only the JDK catches, such as one that `CompletableFuture.exceptionally` replaces, or that a
`finally` block discards by returning. Another independent model tester showed the first on a real node. The JDK's classes are not instrumented, and no
fix was tried: `HeapGuardTest.discardsResultOfCallWhoseErrorTheJdkCaught` is expected to fail.

**Test.** `HeapGuardTest.discardsResultOfCallThatCaughtTheErrorOfTheJvm`, which failed before.

**Cost.** A walk over the causes of each caught exception, whose time was not measured. Code that deliberately recovers from a full heap now fails.
