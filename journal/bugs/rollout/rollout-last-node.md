# Repeating `rollout` stopped the last ready node

**Found by** an independent model tester of deploys.

**Symptom.** In a fleet of two, the canary did not start. The same command then restarted the other node into the same version,
and no node remained.

**Cause.** `rollout` sent `allowDowntime=true` whenever it saw one node, although it cannot tell a fleet of one from the remainder
of a larger one.

**Fix.** Only `--allow-downtime` permits it. `rollout` also counts the ready nodes itself, because the gate of the first release
does not, and because the gate counts a node until its signal arrives. If no node answers, `--rollback` starts the nodes whose
restart failed from the last view.

**Test.** `RolloutCommandTest.keepsLastReadyNodeAlthoughGateIsOpen` and `rollsBackOnlyNodeAlthoughNoNodeAnswers`, which failed
before.

**Cost.** A fleet of one node needs the new flag or `--surge`.
