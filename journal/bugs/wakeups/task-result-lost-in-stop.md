# The last node waited for an attempt, and then dropped its result

**Found by** an independent model tester of the core (`task_result_lost_in_stop`).

**How it showed.** A single node got SIGTERM, and its task succeeded 4 s later. After the restart the handler got `attempts_exhausted`. With more attempts, the task would have run again.

**Cause.** A node without a peer that accepts shards released them at once, so the result found no owner.

**Fix.** Such a node keeps its shards until its attempts have reported, for at most the drain's 27 s.

**Test.** `BusyCellTaskTest.storesResultOfAttemptThatEndsWhileLastNodeStops`.

**Cost.** That drain lasts as long as the attempts. The stop waited for them before too.

**Limit.** If all nodes stop at once, a shard can move first, and its new owner can release it before the result arrives.
