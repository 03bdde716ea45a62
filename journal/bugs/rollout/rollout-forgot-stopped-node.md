# Each repetition of a failed rollout stopped one more node

**Found by** an independent model tester of the rollout record, against a stub of the fleet.

**Symptom.** A version that cannot start left the canary stopped, and each repetition of the command took another node for the canary. A run that
was killed between a node's stop and its start was resumed, or rolled back, with exit code 0 and without that node.

**Cause.** A run selected only running nodes, although the record named the stopped one. The gate knows no failure of a process that never
had a lease. Also, the record kept a failed restart for only one more run: if that run stopped first, the next one skipped the node.

**Fix.** A run without `--node-ids` also selects the nodes whose restart has not been seen to succeed. They have the phase `awaiting_retry`, which each
later run passes on.

**Test.** In `InterruptedRolloutTest`: `repeatedRunsOfVersionThatCannotStartStopOnlyOneNode`, `remembersFailedRestartAcrossRunThatDoesNotReachIt` and 6 of the 18
cases of `nextRunLeavesEveryNodeWithItsVersion`, which failed before.

**Cost.** If that node has been removed since, its command fails, until one run omits it with `--node-ids`.
