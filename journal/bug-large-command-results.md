# A burst of commands with large results ended both nodes

**Found by** an independent model tester of overload.

**Symptom.** 400 concurrent commands with results of 4 MB, to 100 cells on two nodes with heaps of 384 MiB, ended one or both nodes, and quarantined cells.
After the memory of idempotency records had been bounded, four of five runs still did.

**Cause.** A heap dump showed two holders that no budget counted, beside the cells' state. The [result budget](result-budget.md) counted a command's result once,
but its change and its idempotency record are two more copies. And 41 MB were strings that methods had built before they could reserve anything, also
the later commands of a batch, which are always refused that memory.

**Fix.** A command's result counts three times, and a large one ends its batch. While any reservation exists, a call starts only if the heap's
[reserve](bug-heap-filling-cell.md) is free, and gets 429 otherwise. A call that has waited for the collector and then times out gets 429 too, and no quarantine.

| Version | Runs | Node exits | Runs with a quarantine or an unserved cell |
| --- | --- | --- | --- |
| Three copies, the end of the batch, and a refusal of queued changes at the memory limit | 4 | 0 | 1 |
| The check of the reserve instead of that refusal, which had no effect in a simulation | 6 | 0 | 2 |
| Also 429 for a timeout after a wait | 6 | 1 | 0 others |

The machine had a load average of up to 76. In one run of the second row, three cells were unserved for 15 s without any 500; its cause is not known.

**What remains.** The exit was that of the entry node, and has no heap dump. An earlier dump had 312 MB of live arrays, about half of them the state of cells with
queued commands, which cannot be evicted. So this load still comes close to a heap of this size.

**Test.** `ResultBudgetTest.resultOfCommandCountsWithItsCopies` and `largeResultEndsItsBatch`, which failed before, and
`HeapGuardTest.startsNoCallOnAFullHeapWhileLargeResultsAreInProgress`.

**Cost.** A third as many large command results can be computed at once, and more such commands get 429.
