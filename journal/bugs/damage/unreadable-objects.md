# One object that MinIO could not read stopped or throttled a whole node

**Found by** an independent model tester of the store connector.

**Symptom.** After one flipped bit in a layer's file, all of the owner's writes got 429, and neither its log nor `doctor` named the key.
With a damaged ownership record, half of the queries of other shards failed.

**Cause.** MinIO never returns damaged bytes. It closes the connection or answers `SlowDownRead`. The first was retried forever by a
compaction that pinned the log. The second counted as throttling, and drove the node's read rate to its minimum.

**Fix.** `SlowDownRead` is an ordinary failure, and every lasting failure names its key or prefix. `RangeReader` follows a failed read of
a layer with a read of another object. After 10 such pairs in a row and 15 s, in which only the layer failed, the read fails;
later reads of that key need 3 pairs. Throttling never counts. Successful writes or listings were rejected as evidence, because they
continue while a key service fails all reads. Leases, segments and ownership records are still retried without a bound: the sealer treats
a corrupt lease as one whose floor cannot rise.

**Test.** `LastingFailureTest.failsReadOfUnreadableLayerUntilItIsRepaired` and a row of `S3ObjectStoreTest.classifiesResponseWithoutRetry`
failed before. On MinIO, 2,467 of 2,467 writes and 1,200 of 1,200 queries of intact shards now succeed.

**Regression.** The first version answered 500 `data_corrupt`. An independent model tester of these fixes failed only the reads of layers
for 45 s, and 26 of 40 intact cells got that final error. No rule tells such an outage from damage, so the answer is now 503
`object_unreadable` with the key, and `RecoveryFailure` carries the difference to peers. The owner sends it as a refusal, without its
generation: it has not read the cell's idempotency records, so it must not settle an earlier attempt. `UnreadableLayerTest` covers a
load and a recovery.

**Cost.** Clients retry requests for a layer that MinIO has really lost. A node of an earlier release that learns of the blocked
recovery from a peer's status still answers 500.
