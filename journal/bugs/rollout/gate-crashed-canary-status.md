# `status` and the dashboard showed an open gate after the canary had crashed

**Found by** a model tester of the dashboard.

**How it showed.** After SIGKILL of a new version's only node, both said that the next node may be drained. With `toVersion`, the gate answered 503.

**Cause.** The gate looked for a failed canary only of the version in `toVersion`, which neither of them sends.

**Fix.** Without `toVersion`, the failure of any version's only node counts, unless a running version is newer.

**Test.** `RolloutGateTest.staysClosedAfterCanaryHasCrashedUntilItsNodeIsBack`.

**Cost.** A script that omits `toVersion` also waits for up to 10 minutes, or until the failed node is started again.

**Independent check.** A model that had not written the fix killed the canary of three node processes. `status` showed the closed gate through both survivors,
also after one of them had restarted, and an open one once the canary's node ran the old version (1 run).
