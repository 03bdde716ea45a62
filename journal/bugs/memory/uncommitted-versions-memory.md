# A short stall of the store ended a node

**Found by** an independent model tester of the protocol core.

**How it showed.** Commands changed 200 scattered entries of cells of 7 MB, and the store stalled for 2.5 s. A node with a heap of 1 GiB
exited with `OutOfMemoryError`, without one 429.

**Cause.** Each uncommitted version of a cell holds its own copy of every page that it changed: 500 KB for a record of 4 KB. Only the
records' bytes and the newest version were counted. A batch of commands on a worker holds up to 512 such versions too.

**Fix.** `BacklogBudget` counts the unshared pages of each version until it commits, and refuses commands at a quarter of
`--memory-limit` (16-96 MiB). A batch ends after 4 MiB of pages.

At first a large value counted as copied whenever the tree's height changed, so a lock beside it made the node refuse commands. An independent
model tester of the fix found that.

**Tests.** `PeakMemoryTest.boundsPagesOfUncommittedVersionsDuringStoreStall` and `TableTest.countsLargeValueAsSharedWhileHeightChanges`.

The reproducing script passed on 12 cores. On 5, which its 2,000 threads saturated, it reached its time limit with the node still running.

**Cost.** Such commands get 429 earlier, and each write compares the changed path of two trees.
