# The canary's crash opened the gate

**Found by** an independent model tester of deploys.

**Symptom.** The canary crashed 2 s after it was ready. `rollout --max-unavailable 3` then restarted three more nodes, and 4 of 5
were down.

**Cause.** `rollout` checked finished nodes only when another one succeeded. The gate compared only reachable nodes, and opened if
the new version had none.

**Fix.** `UpgradedNodeMonitor` checks each upgraded node at every poll, and no command starts while one is not ready. For scripts
that pass `toVersion`, the gate stays closed while the only nodes of that version are unreachable, and for 10 minutes after one
has failed. That ends when the node id or the version is back, so a retry after a rollback passes.

**Test.** `RolloutCommandTest.startsNoCommandAfterCanaryHasCrashed` and
`RolloutGateTest.staysClosedAfterCanaryHasCrashedUntilItsNodeIsBack`, which failed before.

**Cost.** The rollout waits 15 s for an absent node before it stops, since the node may only be paused.
