# A drain dropped writes after the repair of an ownership record

**Found by** an independent model tester of the protocol core.

**How it showed.** On MinIO with SSE-KMS, a damaged ownership record was repaired with its latest version, as the runbook says. Its running owner acknowledged writes and got SIGTERM.
The shard's cells then answered 200 without those writes, and nothing was logged. 83c3b02 does the same. Without encryption, it took a record that was put back to a version with the same generation and checkpoint.

**Cause.** With SSE-KMS, equal content gets a new ETag. A handoff or release took every conflict for a successor's write, and dropped the shard with its uncheckpointed changes. The lease then retired.

**Fix.** A conflict counts as a successor's only if the generation has grown. Otherwise the incarnation ends, as it already did in a checkpoint, and the changes are recovered from its logs.
The other conditional writes of leases and records already end the incarnation or read again.

**Test.** `VersionMarksTest.drainKeepsWriteIfRecordHasBeenRewrittenWithItsVersion`, with and without a peer. Both fail without the fix.

**Cost.** Such a drain becomes a takeover.
