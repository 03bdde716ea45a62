# One large change ended a node with a small heap and a full cache

**Found by** an independent model tester of the memory fixes. 83c3b02 has it too.

**How it showed.** One client at a time was enough: results of 50 MB on a heap of 512 MiB (4 of 5 runs), new cells of 20 MB on
256 MiB (3 of 5), and overwrites of 32 MB cells on 512 MiB (2 of 5).

**Cause.** By reading; no heap was profiled. Nothing was evicted for the upload of a change, a merge was weighed by its layers without its
changes, and an operation could use 96 MiB on any heap without evicting.

**Fix.** Uploads and checkpoints evict cells for their changes too. An operation's share is a sixth of the heap beside the memory limit,
and at least 24 MiB.

**Test.** `PeakMemoryTest.evictsOtherCellsBeforeLargeChangeIsUploadedOrCheckpointed` fails without it. On real processes, each of the
three loads then passed 3 of 3 runs. That is thin evidence against a bug that showed in about half of the runs.

**Cost.** On a full node, a change above a thirtieth of the heap first waits for evictions, for at most 1 s.
