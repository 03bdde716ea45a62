# The same cells could fail to load each time

**Found by** `PeakMemoryTest.cellsInUseDoNotKeepGrowingResidentState`, after [uncommitted versions](uncommitted-versions-memory.md) were counted.

**Cause.** A load that reached the front of the queue while memory was exhausted was refused, and went to the back with its retry.

**Fix.** It keeps its turn for up to 500 ms, in which cells in use become evictable. That test fails without this wait.

**Cost.** A waiting load holds its buffer for that time, which can delay a merge.
