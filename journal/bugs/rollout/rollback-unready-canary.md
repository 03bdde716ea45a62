# A rollback waited for a gate that its own canary closed

**Found by** an independent model tester of deploys as a suspicion, and confirmed by an independent model tester of upgrades.

**Symptom.** In a fleet of two, the canary advertised a wrong host. The rollback failed after `--gate-timeout`, and the canary
kept the new version.

**Cause.** Every state but `drained` needed the gate, and a starting, isolated or unreachable node closes it.

**Fix.** A node that is not ready is restarted first, without the gate. That applies only if the view comes from a ready node,
because in a store outage no node is ready and none should be restarted.

**Test.** `RolloutCommandTest.rollsBackUnreadyCanaryThatClosesGate`, which failed before.
`restartsNoNodeWhileStoreIsUnavailableToAll` checks the condition.

**Regression.** An independent model tester of the operator commands suspected, and a test confirmed, that a ready node which was
unreachable in the first view alone was restarted through a closed gate. Such a node now has 5 s to answer, and a node that was
ready in any view needs the gate. Test: `RolloutCommandTest.appliesGateToNodeThatIsUnreachableOnlyInFirstView`.

**Cost.** A rollout that begins with an unreachable node waits 5 s.
