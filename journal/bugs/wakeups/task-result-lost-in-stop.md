# The last node waited for an attempt, and then dropped its result

**Found by** an independent model tester of the core (`task_result_lost_in_stop`).

**How it showed.** A single node got SIGTERM, and its task succeeded 4 s later. After the restart the handler got `attempts_exhausted`. With more attempts, the task would have run again.

**Cause.** A node without a peer that accepts shards released them at once, so the result found no owner.

**Fix.** Such a node keeps its shards until its own attempts and those of its peers have reported, for at most the drain's 27 s.
The first fix counted only its own. A second model tester then stopped two nodes 2 s apart, and 11 of 11 results were lost, because their cells had moved to the second node. A node's status now says whether it has attempts.

**Test.** `BusyCellTaskTest.storesResultOfAttemptThatEndsWhileLastNodeStops` and `storesResultOfAttemptWhoseCellHasMovedToNodeThatStopsToo`.

**Cost.** That drain lasts as long as the attempts. The stop waited for them before too.
