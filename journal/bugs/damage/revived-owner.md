# An earlier lease let a paused former owner serve stale reads

**Found by** an independent model tester of the protocol core.

**How it showed.** An owner was paused, fenced and recovered. Its lease was put back to its own last version, and it resumed. It answered queries with a total of 1, while its successor had 6.

**Cause.** The version that was put back had the ETag that the owner expected, so its renewal succeeded. A renewal never read the lease's mark.

**Fix.** If the lease has expired by the node's clock or by the store's date, the node compares it with its mark, and ends the incarnation if it is below. No read is confirmed by the lease until then.

**Test.** `VersionMarksTest.recoveredOwnerAnswersNoQueryAfterItsLeaseIsPutBack`, and for a stopped clock `BucketBarrierTest.confirmsAfterSuspension…`. Each fails without its part of the fix.

**What remains.** The lease is fenced, recovered and put back, all within about 3 s of its last renewal, or before the recovery has written its mark. Closing that needs the mark in every
confirmation of a read and before every claim. By calculation, that takes a fleet from 2,500 to 5,000 GETs a second, where S3 allows 5,500 per prefix. I did not try it. `BucketBarrierTest.confirmsNoReadIfRecoveredLeaseIsPutBackBeforeItsExpiry` is expected to fail.

**Cost.** One more GET in each renewal and confirmation of an expired lease, and for a second after a jump of the store's date.
