# An earlier version of a lease or ownership record lost writes without an error

**Found by** the project's own review of damaged objects. It was a documented limit.

**How it showed.** After a stop, the ownership records from before a write were put back. The cell then answered 200 without that write.
A crashed node's lease from before a roll-up did the same, because the shared log had dropped the records of that roll-up.

**Cause.** Nothing else in the bucket said which version these objects had reached.

**Fix.** After each write that advances one of them, its writer raises a mark under `versions/` (`VersionMarks`). Every read of an ownership
record, each recovery and each backup reads the mark too. An object below its mark is read again, since the first read may have been older, and is then damage.
An owner whose write conflicts with such a record ends its incarnation, so that the claim reports it.

**Test.** `VersionMarksTest`. Without the fix, two cases got the cell's earlier state, and the running owner's case got another error.

**Three gaps** that an independent model tester of the fix found, each with a further case in that test:

- A lease from before a change of its logs had the same version, so a recovery read only the old logs, and 30 of 30 cells lost a write. The lease now counts those changes.
- A writer's lease from before its shared log made every new node throw and rejoin without end. It now counts as a damaged lease, with which the log's other clients are recovered.
- Nodes ignored a repaired lease, because it was live and they had seen it fenced. Its cells stayed unavailable until they restarted. They now fence it again.

**What remains.**

- An object that is put back together with its mark, or whose mark is deleted, equals a valid earlier state. A further mark would only move that limit.
  `KnownIssuesTest.detectsEarlierVersionOfOwnershipRecordWithoutItsMark` is expected to fail.
- Earlier releases write no marks.

**Cost.** One more GET and PUT per checkpoint, handoff, claim and roll-up: by calculation about 60 of each a second for 60 busy nodes. [These wait for the mark](unmarked-version.md). One more concurrent GET per read of
an ownership record and per recovery. Marks are never deleted, like their objects.

**Two simulator tests were replaced,** because the marks' random numbers changed every trace, and each had passed only for its particular trace.

- `commitsInStandbyLogWhileWriterIsPaused` allowed 400 ms, from when a commit took one round trip. Since the [log marks](deleted-log-tail.md), 8 of 16 seeds
  missed that without this change. It now allows 100 ms more for the mark, and runs four seeds instead of one. All of 32 traces met 500 ms, and four missed 450 ms.
  Two checkers found it looser than at 83c3b02, by those 100 ms. That is a cost of the log marks; the segment still has 400 ms.
- The faulty node that must trip `HealthyNodeNeverFenced` did so in none of 300 seeds. Its replacement fences a healthy peer without needing a coincidence of faults.
  A second reader noted that it shows only that the invariant can fail: random faults seldom expose a node that takes every unreachable peer for gone.
