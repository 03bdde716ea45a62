# A burst of commands with large results ended both nodes

**Found by** an independent model tester of overload.

**Symptom.** 400 concurrent commands with results of 4 MB, to 100 cells on two nodes with heaps of 384 MiB, ended one or both nodes, and quarantined cells.
After the memory of idempotency records had been bounded, four of five runs still did.

**First attempt.** A command's result came to count three times in the [result budget](../../result-budget.md), a large one to end its batch, and a call to start
only if the heap's [reserve](../cell-code/heap-filling-cell.md) is free. One of 16 runs of its three versions still ended a node, at a load average of up to 76.

**Cause.** Heap dumps at the peaks showed three holders that no budget counted, and reading the code two more:

- A method builds its value before it can reserve memory. Workers that wait for the collector look slow, so the pool added more, up to 64. The dump of one exit had 19 strings of 4 MB.
- After its execution a result counted once, although its record and the upload are two more copies. Large writes did not count while they waited for their evaluation.
- The slow request log kept three arguments and results for a second.
- A replay copied its record for a renewal before it had reserved memory.
- A waiting query kept the state of a cell that had been evicted, and so no longer counted.

**Fix.** The methods of a type that have built a large value within 10 s run for two cells at a time. Each of the other holders is counted or gone.

| Load, on two nodes of 256 MiB | Runs with an exit, before; after | Most live MiB after a collection, before; after |
| --- | --- | --- |
| 400 clients store values of 4 MB beside a full cache, for 45 s | 2 of 3; 0 of 4 | 200-235; 141-155 |
| The original bursts | 0 of 2; 0 of 3 | 235 (one run); 166-182 |

With 384 MiB, the original bursts passed 4 of 4 runs. At 256 MiB, one cell was unserved for 15 s in one run: it had reached its limit of idempotency records, as documented.

**Test.** `LargeValueTest` and `ResultMemoryTest` bound the bytes of each holder, and `RequestTracerTest.slowRequestLogKeepsNoArgumentOrResultOnHeap` that of the log. Ten of their
cases fail without the fix. The first attempt has `ResultBudgetTest.resultOfCommandCountsWithItsCopies` and `largeResultEndsItsBatch`.

**Cost.** Small calls of such a method wait behind its large ones: four clients got 38-70 answers in 45 s, against 165 in the one earlier run without an exit. Fewer large results are in progress at once.
Waiting queries count as cells in use, so they can make a node refuse commands.

**Regression.** The limit first counted two workers, and the table measures that version. An independent model tester then starved a method with one slow or hung cell.
It now counts cells, without cancelled calls, for values above 1/512 of the heap (`LargeValueTest.slowCellDoesNotExcludeOtherCells`). A cell's eight queries can each hold a value.
With the change undone, that test fails already because the slow cell's four queries do not all start. With two slow queries it fails too, since the other cell's
call starts only after their timeout of 30 s.

**Limit.** Two slow cells at once still delay that method for all others. Nothing predicts a method's first large value. If 64 slow calls each build one at the same moment, only the heap guard stops them.
`LargeValueTest.twoSlowCellsDoNotExcludeOtherCells` (429 after the queue's timeout) and `buildsTwoOfTheFirstLargeValuesAtATime` (5 values at the first
sample above two) are expected to fail. They pull in opposite directions: a slow call can build its value at any moment, so each further call that is admitted
beside it raises the peak that ended nodes, and limiting every method before its first large value would let two slow cells block any method.

**Failed attempt.** A call stopped counting once it had run for some time and allocated under 512 KiB, and each watchdog tick started the queued calls that then fitted.
`twoSlowCellsDoNotExcludeOtherCells` passed. But in a test where calls to 12 cells wait for a common event for 2.5 s and then build their values, more held one at once (one run each):

| A call stops counting | Values at the peak |
| --- | --- |
| Never, as now | 2 |
| After 1 s | 6 |
| After 200 ms | 12 |

A call that waits for the collector also runs long without allocating, so the limit would weaken when the heap is full. That trades a retryable 429 for the exit of a node, so it was undone.
