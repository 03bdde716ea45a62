# A drain on a throttled store could reach its deadline

**Found by** `DrainScenarios.drainsBackToBackOnThrottledStore`.

**How it showed.** The store allows 50 writes a second. The first of six drains took 38.6 s and left a shard, or 24.4 s; on 83c3b02, 17.0 s.

**Cause.** When throttling began, the log's writer still had thousands of segments to delete, and spread them over 30 s. The store counts
each key, so deletes took about 60% of its rate, and each batch of 25 stopped all other writes, leases included, for 0.5 s.

**Fix.** While the store throttles, `DeletionQueue` keeps up with new keys, spreads the earlier backlog over 3 minutes, and sends batches of
as few as 5 keys. In virtual time, with 1,400 writes a second, the first drain took 17-28 s before (6 runs) and 5-9 s after (3 runs).
The longer period alone gave 9-13 s, with 4,000-11,000 requests that timed out; the small batches ended those.

On real processes the scenario then passed its one run, on a busy machine, with drains of 12.0, 15.6, 6.4, 13.7, 5.4 and 3.3 s.

**Test.** `DeletionQueueTest.leavesMostOfThrottledRateToOtherWritesAndStillDeletesBacklog`.

**Cost.** After the start of throttling, a segment can stay for about 4 minutes.
