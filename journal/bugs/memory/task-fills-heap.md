# A task that retained memory ended its node

**Found by** a model that read the manual's caveat, and then ran eight tasks that add arrays to a list without end.

**How it showed.** A node with a heap of 272 MiB exited. The next owner would have retried the tasks.

**Cause.** A task's code has the same checks as other cell code, but they did nothing outside a worker thread.

**Fix.** In an attempt, `TaskHeapGuard` samples the heap's usage at those checks. If the reserve is still in use after a collection, the attempt fails and is retried. While it is in use, no attempt starts beside a running one.

**Test.** `TaskHeapGuardTest`, which uses the new class. With the same tasks, the node served all 2,191 other commands in 25 s, and the JVM refused no allocation (one run).

**Cost.** A lookup at each loop iteration and call of a task's own code; it was not timed. The JVM does not count a virtual thread's allocation, so an innocent attempt can be the one that fails.

**Rejected.** A timer that interrupts attempts is too late: a loop fills the reserve between two ticks.
