# Queries of new ids grew a full node's heap without a bound

**Found by** an independent model tester of the protocol core, as a lead: the live heap grew from 92 to 109 MiB, and the node did not crash.

**Cause.** A full node loads one hash at a time. Each load split a range of `WakeupIndex`, which no budget counts and no eviction joins.

**Fix.** Beyond 256 ranges per shard, a load leaves its hashes unindexed.

**Test.** `CellCacheTest.keepsBoundedNumberOfRangesForLoadsOfSingleHashes`.

**Cost.** The scan for due alarms may read a block that has been loaded.
