# `status` and the dashboard showed an open gate after the canary had crashed

**Found by** a model tester of the dashboard.

**How it showed.** After SIGKILL of a new version's only node, both said that the next node may be drained. With `toVersion`, the gate answered 503.

**Cause.** The gate looked for a failed canary only of the version in `toVersion`, which neither of them sends.

**Fix.** Without `toVersion`, the failure of any version's only node counts, unless a running version is newer.

**Test.** `RolloutGateTest.staysClosedAfterCanaryHasCrashedUntilItsNodeIsBack`.

**Cost.** A script that omits `toVersion` also waits for up to 10 minutes, or until the failed node is started again.
