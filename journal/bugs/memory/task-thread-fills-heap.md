# A task's loop on another thread ended every node

**Found by** a model's independent test of the [guard for tasks](task-fills-heap.md).

**How it showed.** A task submitted a loop that collects rows to an executor. Both nodes, with heaps of 272 MiB, exited with an `OutOfMemoryError`.

**Cause.** The guard was a `ScopedValue` of the attempt's thread, which other threads do not inherit.

**Fix.** Every thread that runs application code and is no worker has its own guard. The guard's error is no `OutOfMemoryError` any more, because that ends the process if a plain thread does not catch it.

That first also stopped a library's idle sender thread, which nothing restarts, so every later payment failed (`heap_guard_ends_library_thread`, found by a second model tester). A platform thread is now stopped
only once it has allocated 1 MiB while the heap is full. A library's thread that does so, or that is virtual, can still be stopped.

**Test.** `TaskHeapGuardTest`, on a virtual thread, on the common pool, and with a thread that allocates nothing.

**Cost.** A `ThreadLocal` lookup replaces that of the `ScopedValue`; it was not timed. Application code that runs while a jar is loaded can also be stopped if the heap is nearly full.

**Rejected.** An `InheritableThreadLocal` misses the common pool, and so parallel streams.
