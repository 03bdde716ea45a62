# Deleted or rolled-back objects gave older state

**Found by** the project's own fault tests, and reproduced by an independent model tester.

**How it showed.** After SIGKILL of all nodes and the deletion of the newest log segments, 40 of 40 cells answered 200 without their
acknowledged write.

**Cause.** Let one execution acknowledge a write, crash, and lose that write's segments. Let a second crash just before it sends them.
Both left the same bytes in the bucket, so no reader could tell them apart.

**Fix.** After a segment is confirmed, and before its records are acknowledged, the writer replaces one of eight marks with that slot
(`MarkWriter`). The lease lists the marks, so a missing one is damage too. A recovery, a backup and `doctor` report a log that ends
below its marks (`MarkReader`). The mark cannot overlap its segment, since it would then be ambiguous after a crash. The lease itself
was no candidate: it is serial, and a fence could not win against its constant renewal. Each set of marks is replaced after 2,048
writes, because stores slow down on a key with many versions. `spec/log_marks.pml` models this.

**A failed attempt.** At first, marks shared the rate limit of segments and were retried. On a store with 50 writes a second they took
twice as many writes as the segments, and the median write took 1.0-2.4 s instead of 0.16-0.18 s (6 runs each, virtual time). Now a mark
bypasses that limit, and the next one supersedes a throttled one: 0.29-0.39 s.

**Tests.** `LogMarkTest`, of whose 7 cases 6 fail without marks. The simulator and `CorruptionScenarios` no longer exempt the newest segment. The reproducing script
passed its one complete run. A mutation that ignores the marks was missed by 600 seeds, so it was not added.

**Cost.** A second round trip per write, up to 125 more PUTs a second per log, and 8 per new log; see [the measurement](../../fix-cost.md).
A damaged mark fails the same cells as a damaged segment. Earlier releases ignore marks, and leave them behind if they clean up a log.

**What cannot be detected.** A bucket that is put back to an earlier state as a whole equals that valid state, in any design whose only
durable state is the bucket. Single leases and ownership records have [marks of their own](earlier-version.md).
