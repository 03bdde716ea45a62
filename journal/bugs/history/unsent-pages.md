# Consumers that did not read their pages could fill a node's memory

**Found by** a model that checked the feed's memory on one node with a heap of 128 MiB.

**How it showed.** Four consumers that read their pages did no harm, in 96 pages. Then up to 80 requested a page of 3 MiB each, and read only its first bytes. The node's process ended; its log was not kept.
In a second run the pages had 2 MiB, which probably fit the kernel's socket buffers, and the node survived.

**Cause.** The limit of four requests ended when a page was encoded. An unsent page counted against the budget of results, but the feed never checked that budget.

**Fix.** A page is reserved in that budget before it is encoded, and gets 429 if it does not fit. Reserving a full page for the whole request was rejected: four idle long polls would hold up to half of the budget.

**Test.** `HistoryEndpointTest.refusesPageWhileUnsentResponsesFillResultBudget`.
