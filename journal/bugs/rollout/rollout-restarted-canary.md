# `rollout` succeeded although the upgraded nodes crashed

**Found by** an independent model tester of deploys.

**Symptom.** Each upgraded node crashed once and was started again by its service manager. The exit code was 0.

**Cause.** Only the node id and the version were compared, at a few instants.

**Fix.** `UpgradedNodeMonitor` follows the incarnation until the end. A later one whose `incarnations_started` counter has not
grown belongs to a new process, which stops the rollout. A rollout also no longer succeeds while a selected node is still
starting.

**Rejected.** Stopping at every new incarnation is simpler, but a pause of about a second on one node would then roll the whole
fleet back.

**Test.** `RolloutCommandTest.stopsIfUpgradedNodeIsRestartedButNotIfItRejoins` and `failsIfSkippedNodeNeverBecomesReady`, which
failed before.

**Cost.** None.
