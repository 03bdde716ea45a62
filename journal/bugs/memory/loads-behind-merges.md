# Compactions of large cells starved loads

**Found by** an independent model tester of the protocol core.

**How it showed.** On a node saturated with writes to cells of 20 MB, 0 to 4 of 8 evicted cells were served in 60 s.

**Cause.** Up to six merges waited in the limiter of loads, and a load is dropped after 4 s in it.

**Fix.** Merges enter that limiter one capacity at a time. Putting loads first was rejected, since they could then starve
checkpoints.

**Test.** `PeakMemoryTest.loadDoesNotWaitForEveryQueuedCompaction` fails without it.

**Cost.** None measured.
