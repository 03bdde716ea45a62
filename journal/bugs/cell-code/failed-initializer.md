# One cell's stack overflow broke a class for all cells of the node

**Found by** an independent model tester of the programming model.

**Symptom.** Cyclic data made one cell recurse without end, and a `finally` block was the node's first use of a helper class. From then on every cell
got 500 with `Could not initialize class`, while the node stayed ready.

**Cause.** The helper's static initializer ran at the end of that stack and overflowed it. The JVM never runs an initializer twice.

**Fix.** On that error the node loads the application with a new class loader, from the JARs that it holds open, and initializes the failed class
on a new thread. Until then, calls that need the class get the retryable 503 `method_blocked`. A class that fails there too is a defect of the
application: it gets 500 and causes no further reload.

Initializing every reachable class at start-up was rejected on paper. It runs library code that no request reaches, in an order that its authors
did not test, so it could stop applications that start today. It also misses classes that are loaded by name.

The first version failed its own test: the overflow had also broken the initializer of `ExceptionInInitializerError`. That class is now initialized
at start-up.

**What remains.** A class of the JDK cannot be loaded again, so one whose initializer overflows fails until a restart, and the node logs that.
Exiting instead would let one cell's data end each of its owners. Two ways to prevent the overflow were rejected on paper. A depth limit below the
real end of the stack needs a counter at every call and return, or samples and a far larger stack, and it misses recursion within the JDK. Skipping
`catch` and `finally` blocks near the end of the stack would leave locks held, and misses a first use outside such a block.

**Test.** `InitializerTest.stackOverflowInInitializerAffectsOnlyItsCell`, which failed before. The JDK's case is expected to fail.

**Cost.** At most one reload for each class, after which cell code is compiled again.
