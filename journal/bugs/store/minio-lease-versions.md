# On versioned MinIO, the versions of a lease make its node unready (open)

**Found by** an independent model tester of the store connector.

**Symptom.** With three days of versions, `/readyz` was 200 in 5 of 79 probes. With 23 hours, 7 of 80 failed.

**Cause.** A lease gains a version every second, and MinIO rewrites all versions of a small object with each PUT.

**Remedy.** Exclude `leases/` and `logs/` from versioning. In a minute, the lease's file then stayed below 1.4 KB instead of growing to 72
KB, and a recovery returned every write (one run each). The deployment guide requires it.

**Why it is open.** A node could avoid it, and neither way was built. Replacing its incarnation every few hours would move all of its
cells each time, and interrupt a fleet of one. Deleting its old versions needs a further permission and a request every second, and
defeats the versioning that the operator chose.

**Test.** `LeaseVersionCountTest` is expected to fail: one key gets over 40,000 versions in 12 hours.
