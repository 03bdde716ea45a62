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
`RolloutCommandTest.surgeChecksSuccessorInViewOfLastNode`.

**After the last view.** With one node the tester's script still got exit code 0, as with 83c3b02. And two other independent model
testers paused a successor in the last view: the finished surge failed, and its rollback, which could read no view, started
one more node. The fleet view now has each node's `cellUrl`. A surge probes a successor's port before it stops the predecessor.
If that worked and no view follows, a second probe decides, and waits up to 15 s for a paused node. It sends no token, and a firewall costs
one timeout of 10 s. A surge's
rollback needs a current view. Tests: `surgeChecksPortOfSuccessorAfterLastView`,
`surgeAcceptsSuccessorThatAnswersAfterItWasAbsentFromLastView` and `surgeRollbackStartsNoNodeWithoutViewOfFleet`, which failed
before. The three testers' scripts pass (1 run each).

**An absence that no view ends.** An independent model tester of these fixes paused a successor for 4 s, so that the last old node
saw it absent while it was itself still ready. Only a ready node's view stopped that timeout, and none followed, so a complete surge
exited with 1, unlike with 83c3b02. A leaving node's view of a ready successor now stops it too, as does the successor's `/readyz`
while no ready node gives a view. The last probe also asks `/readyz`, because `/v1/ping` answers 200 without a lease, and it trusts
`--ca-certificate`. Cost: a successor that had been absent gets two health checks, so if it is stopped within 65 s it may delay its
shutdown as for a load balancer. Tests: `surgeWaitsForReadinessOfSuccessorAfterLastView` and
`surgeAcceptsSuccessorThatReturnsInViewOfLeavingNode`.

A surge that could not reach the cell ports still exited with 0, until [it had to verify each successor](surge-unverified-successor.md).
