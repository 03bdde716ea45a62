# Cancelling one call damaged the calls of other cells

**Found by** an independent model tester of application code.

**Symptom.** No call exceeded a limit. A slow command behind another one of its cell was the first to use a class whose initializer takes 0.7 s, and that
method then timed out on every cell for the 120 s observed. With Apache Commons Lang, such a command made other cells store wrong text.

**Cause.** A batch is answered once a later command has run for 200 ms, and that command was cancelled, to run again as the first of the next batch.
Cancellation throws at every method entry, also within a `finally` block, so the library's thread-local registry kept stale entries. An initializer is
spared, but each of its checks walked the stack to find that out.

**Fix.** The batch is still answered, but its command runs on, and is cancelled only at a limit, counted from that answer. Its result is discarded. The
same holds for the running calls of a cell that another call has quarantined. A worker whose cell code was
cancelled, or overflowed its stack, ends together with its thread-local variables. A spared initializer clears the cancellation, which the watchdog
sets again at its next tick.

A call that does exceed a limit can still leave a library's shared static state half updated. The manual forbids such state.

**Test.** `CancellationTest`, whose four tests failed before.

**Cost.** A slow command that was not the first of its batch now runs twice in full, concurrently. Each cancellation costs a new thread.
