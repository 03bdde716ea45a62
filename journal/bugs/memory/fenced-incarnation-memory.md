# A fenced node kept its old cells on the heap

**Found by** an independent model tester of stress and memory.

**How it showed.** Two pauses of 1.5 s ended a node with a full cache.

**Cause.** Timers of up to 3 minutes, and calls in flight, referenced the closed scope and through it every shard.

**Fix.** The host references only an entry of the scope's list of continuations. `TaskScope.close` clears that list and its
failure handler.

**Test.** `PeakMemoryTest.endedIncarnationKeepsNoCellOnHeap` fails without it. On real processes the node survived four pauses (1
run).

**Cost.** Two small objects per timer and per call.
