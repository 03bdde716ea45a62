# One cell's idempotency records crashed its owner and each next owner

**Found by** independent model testers of stress, of cell state and of the cell API.

**How it showed.** About 100 commands/s with results of 30 KB ended three nodes with heaps of 512 MiB, one after another.

**Cause.** A cell could hold half of the memory limit in records. A merge or load holds several copies of a cell, and nothing was
evicted for an operation that exceeds the buffers.

**Fix.** The limit is an eighth of the memory limit, from 16 to 192 MiB. `MemoryBudget` evicts cells for three times the size of
an operation that exceeds its share of the spare heap, and `ShardContent` copies a large cell once per step. The readers are what lets an
existing bucket open. No unexpired record is dropped. The limit is still checked before a command, so one result can exceed it.

**Test.** `RepeatTest.refusesCommandsAtOneEighthOfMemoryLimit` and
`PeakMemoryTest.evictsOtherCellsBeforeLoadOfCellThatExceedsBuffers` fail without it. On real processes the three reproducing
scripts ended no node (1 run each).

**Cost.** With a memory limit below 1.5 GiB, a cell gets 429 at as little as a quarter of its former rate of result bytes.
