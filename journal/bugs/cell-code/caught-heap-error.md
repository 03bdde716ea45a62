# Cell code stored its fallback after the JVM refused an allocation

**Found by** an independent model tester of the fixes to cell execution.

**Symptom.** While other cells filled a heap of 1 GiB, a command allocated one array of 80 MB inside `catch (Exception e)` around `Method.invoke`. It
stored its fallback value, and got 200.

**Cause.** The array exceeds the [heap's reserve](heap-filling-cell.md), so the JVM threw the error. The guard remembered only its own.

**Fix.** The class loader inserts a call into each `catch` block of an application and its libraries. If the exception is the JVM's `Java heap space`, or
has it as a cause, the call fails with that error whatever cell code does next: with 429, or `cell_memory_exceeded` if it is [to blame](heap-blame.md).
After the change, 40,779 classes of libraries passed the JVM's verifier, and none failed it.

**Second fix.** Another independent model tester showed on a real node that `CompletableFuture.exceptionally` still hid the error, and a `finally` block that returns did too.

- A `finally` block gets the same call, and so does a lambda with a `Throwable` parameter. The compiler's exception entry that covers the handler's own first store is shortened.
- A future can keep the error where no application code sees it, and the JDK is not instrumented. But the JVM clears all soft references before it refuses an allocation. So a call
  that uses a future holds one, and gets 429 if it is cleared at the end. The refusal may have been another thread's, so that cell is not blamed.

After this change 69,386 classes of 150 libraries passed the verifier, and none failed it; 11,267 lacked a dependency or could not be loaded for another reason.

**Test.** `HeapGuardTest`: `discardsResultOfCallThatCaughtTheErrorOfTheJvm`, `…WhoseErrorTheJdkCaught`, `…WhoseErrorStaysInAFuture` (two of its three cases were run before the fix) and
`discardsResultThatAFinallyBlockReturnsAfterTheError`, which failed before.

**Cost.** A walk over the causes of each caught exception, whose time was not measured. Code that deliberately recovers from a full heap now fails. A call that uses a future
gets 429 if the heap was exhausted while it ran, even if its own allocations succeeded. A method near 32 KiB of bytecode gets no checks, as before.
