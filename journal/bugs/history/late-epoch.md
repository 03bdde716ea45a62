# A slow chunk gave later changes an earlier time

**Found by** an independent model tester of the history.

**Symptom.** While the PUT of a chunk took 30 s, a change got a time 19 s before its write. `restore --at` would have kept writes from after its time, and a bad deploy that throttles the store is a likely cause of both.

**Cause.** Only the archiver's tick advanced the epoch, and the next tick waited for the previous chunk. Peers hid this unless their PUTs were slow too.

**Fix.** Each record first advances the epoch to the store's time. That is one read of a clock, and only while history is on.

**Test.** `ChangeFeedTest.datesChangeByItsTimeWhileChunkIsDelayed`, which failed before.
