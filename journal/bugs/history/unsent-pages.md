# Consumers that did not read their pages could fill a node's memory

**Found by** a model that checked the feed's memory on one node with a heap of 128 MiB.

**How it showed.** Four consumers that read their pages did no harm. Then up to 150 requested a page of a few MiB each, and read only its first bytes.

| Heap | Before the fix | Afterwards |
| --- | --- | --- |
| 128 MiB | The node exited in two of three runs. The one kept log has an `OutOfMemoryError`, at the 29th consumer | It survived one run, in which no page was refused, so its pages may have been small. Two more runs reached the script's time limit on a saturated machine, as did one before the fix |
| 512 MiB | All 150 got 200, and the node survived | 11 got 200 and 139 got 429. Commands were served, and so was the feed once those connections had closed |

**Cause.** The limit of four requests ended when a page was encoded. An unsent page counted against the budget of results, but the feed never checked that budget.

**Fix.** A page is reserved in that budget before it is encoded, and gets 429 if it does not fit. Reserving a full page for the whole request was rejected: four idle long polls would hold up to half of the budget.

**Test.** `HistoryEndpointTest.refusesPageWhileUnsentResponsesFillResultBudget`.

**Confirmed later** on the heap of 128 MiB, once [large pages were streamed](../memory/feed-large-cell.md). Of 150 consumers that did not read a page of 3.8 MB, 12 got 200 and 138 got 429. The node served a command meanwhile,
and the feed afterwards (one run).
