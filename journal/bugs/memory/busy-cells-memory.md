# Cells in use grew a node beyond its heap

**Found by** an independent model tester of stress and memory.

**How it showed.** With 50 busy cells of 20 MB, resident state reached twice the limit and a node exited.

**Cause.** A cell with a command in progress cannot be evicted, and nothing refused a further load.

**Fix.** If a round of evictions leaves more than a tenth above the limit, and at least 32 MiB, the node refuses loads and
commands. Refusing only loads was rejected: the busy cells would never become idle, and all others would starve.

**Test.** `PeakMemoryTest.cellsInUseDoNotKeepGrowingResidentState` fails without it. On real processes resident state reached 256
MiB at a limit of 204, and no node exited (1 run).

**Cost.** A node whose busy cells do not fit answers 429 and reloads them.
