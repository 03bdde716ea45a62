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

**Regression.** An independent model tester of the operator commands killed the last successor of a surge while the last `--admin`
node drained, and `rollout` exited with 0. The monitors got only the views of ready nodes, and this fix had removed the check after
each action. They now also get the views of leaving nodes, and the rollout fails at its end if the latest one lacks an upgraded
node or shows it unreachable. Unreachability in a drained node's view is ignored, since that node may be shutting down. Test:
`RolloutCommandTest.surgeChecksSuccessorInViewOfLastNode`. A crash after the last view cannot be seen, and a successor that is
only paused in that view fails the rollout.

**Still open.** With one node, the tester's script still gets exit code 0, as with 83c3b02. `surgeFailsIfSuccessorCrashesAfterLastView`
is expected to fail.
