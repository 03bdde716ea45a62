# Deleted or rolled-back objects give older state (open)

**Found by** the project's own fault tests, and reproduced by an independent model tester.

**How it shows.** After SIGKILL of all nodes and the deletion of the newest log segments, 40 of 40 cells answer 200 without their
acknowledged write. Putting back an earlier version of an ownership record or a lease has the same effect.

**Why no reader can detect it.** Let one execution acknowledge a write, crash, and lose that write's segments. Let a second crash just
before it sends them. Both leave the same bytes in the bucket, and nodes keep nothing else. A reader that reports damage in the first
reports it after every such crash. The same holds for a bucket that is put back to an earlier state as a whole, in any design whose only
durable state is the bucket.

**What a writer could do.** The first case, but not the second, becomes detectable if each commit is followed by a replacement of an
object that must exist, such as the lease, before its acknowledgement. That write cannot overlap the segment's: a mark that precedes its
segment is ambiguous after a crash. It is also serial on one key, so a commit would take about three round trips instead of less than one
(computed, not built). Publishing the committed sequence with each renewal would only narrow the window from about 3 s to 1 s.

**Tests.** `KnownIssuesTest.detectsDeletionOfNewestSegments` and `detectsEarlierVersionOfOwnershipRecord` are expected to fail.
