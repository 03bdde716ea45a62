# An earlier version went unnoticed if its successor's writer crashed before the mark

**Found by** the review of the [version marks](earlier-version.md), which were written in the background.

**How it showed.** In virtual time, with a node's writes under `versions/` held back: the node checkpointed, claimed a shard, took one over in a handoff,
rolled up or changed its logs, and crashed. With the previous version put back, the cell answered 200 without an acknowledged write.

**Cause.** Writes came to depend on a version alone before that version had its mark.

**Fix.**

- A write of an ownership record completes only with its mark. A node that finds itself named as the owner raises the mark before it serves,
  and so does whoever reads a new child's parent, or retires a lease because a record no longer names it.
- Renewals do not wait, since a slow mark must not cost the lease. But a node uses a new log, and releases records, only under a marked version of its lease.
  A log's writer and the sweep raise the mark of a lease before they discard what it has released.

**Test.** Five cases of `VersionMarksTest`, whose names end in `BeforeItsMark` or `BeforeIt`. Each fails without the fix. The marks of a split's parent, of the sweep and of a log's writer have no case of their own.

**A race that the changed traces showed.** If one node fenced both a client and its log's writer, the client's recovery sealed that log a second time, since the fence was announced just before the first
sealing was shared. That cost about 700 ms in 10 of 64 traces, and failed `ReadinessProbeTest`, which is unchanged. `SealedLogs` now looks for shared content after the announcement.
Of the 64 traces of that test's takeover, the median was 1,000 ms before these changes and is 1,120 ms, and the slowest 1,295 and 1,527 ms.

**Four regressions** that an independent model tester of this fix found, none with a wrong answer. A checkpoint waited without end for a mark that MinIO could not read, until the node refused all commands.
A drain took 38 s when only reads were throttled. If a mark is unreadable for 2 s after its object's write, the writer now goes on, and raises it in the background. The other two came from a
[renewal that waited for a mark](revived-owner.md); now only reads do. The tester's four scripts pass.

**A failed attempt** deleted such a mark and created it again. A second tester showed that a delayed DELETE then removed a successor's marks, and that a drain waited for throttled deletes.
`drainsWithoutChangingMarksWhileTheyAreUnreadable` fails with that attempt. The scripts of both pass with its replacement.
A third model tester read that, and ran one node in virtual time with marks that were unreadable for 15 minutes. No command failed or took over 0.3 s. Each postponed mark is
then raised by itself, which took about 2,700 requests within 10 s and delayed no command.

**What remains.** A reader cannot tell an unreadable mark from a high one, so a claim, a recovery and a sweep wait for it: `KnownIssuesTest.claimsShardWhoseVersionMarkIsUnreadable` is expected to fail.
After a pause, so do the queries that a node confirms by its lease. A writer that ends while its mark is unreadable leaves it behind: `KnownIssuesTest.detectsEarlierVersionIfWriterEnded…`.
Waiting for it was the first attempt. The recovery of a large log omits, in memory, the batches that an unmarked lease has released. That matters only if the lease is put back during those seconds.

**Cost.** One more round trip in each handoff's pause, claim and checkpoint, and two before a node uses a new shared log. [The timing](../../fix-cost.md#after-the-later-fixes) shows it in a deploy's p99.9, and a drain on a throttled store [took 30.9 s](../../one-machine-runs.md#the-whole-fault-suite). While the store fails the writes of a shard's mark, that shard cannot change its owner.
