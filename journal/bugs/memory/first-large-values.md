# First calls with large values ended a node, and two slow ones excluded all others (KI-5)

**Found by** a model's independent test of an [earlier fix](large-command-results.md).

**How it showed.** 200 first calls each built a string of 6 MB and held it for 1.5 s. A node with a heap of 272 MiB exited. And once a method had built a large value, two slow calls made all others get 429.

**Cause.** A call checked the heap before its start only while the node had large results, and those calls had none yet. They looked slow, so the pool added workers. The later limit counted cells, whatever the values' size.

**Fix.** From a method's third concurrent call on, each starts only while the heap's reserve is free. Within 10 ms, only as many start as the reserve has room for at 6 MiB each, and at least four.
A call that has run for 1 s no longer counts among the two cells, as long as the values of all running calls would fit a sixteenth of the heap. That bound is what the earlier attempt lacked.

**Test.** `LargeValueTest.twoSlowCellsDoNotExcludeOtherCells` was expected to fail. `BulkheadTest` and `HeapGuardTest.startsNoCallOnAFullHeapBesideOtherCallsOfItsMethod` replace
`buildsTwoOfTheFirstLargeValuesAtATime`, which demanded exactly two first values on any heap. The node survived four such bursts in each of two runs, and refused 97-99% of those calls.

**Cost.** On a heap of 272 MiB, a method whose calls last over 10 ms starts at most five of them per tick of 20 ms.

**Rejected.** Taking a permit once a call's allocation passes a threshold would pass the old test, but the waiting call holds its value, so it bounds no memory. Allocation also includes garbage, so every scan would count.
Ending and repeating such a call would run ordinary methods twice.

**What remains.** Calls that are already running can still allocate together inside the JDK, where no check runs (KI-24). With values above a 48th of the heap, two slow calls still delay their method.
