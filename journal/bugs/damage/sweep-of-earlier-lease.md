# The repair of an earlier lease lost writes

**Found by** an independent model tester of the protocol core.

**How it showed.** After a crash, a lease was put back to a version from before its latest shared log, and was reported as damage. The operator made the latest
version current again more than 40 s later, as the runbook says. Then 29 of 29 cells answered 200 without their latest writes.

**Cause.** The sweep of the log's retired writer read the earlier lease without its mark, concluded that nobody used the log, and deleted it.

**Fix.** `LeaseStore.readMarkedLease`, which every reader that discards records now uses, verifies the version first. The sweep waits for the repair.

**Test.** `VersionMarksTest.keepsLogsThatOnlyRepairedLeaseNames`, which fails without the fix.

**Cost.** Two more GETs per lease in such a sweep. Logs of retired writers stay until the repair, as with any damaged lease.
