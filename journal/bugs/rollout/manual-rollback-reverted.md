# One crash during a manual rollback put the bad version on every node (partly open)

**Found by** an independent model tester of the operator's tools. It was a regression of [an earlier fix](rollout-resumed-crash.md).

**Symptom.** The gate had stopped v2 at its canary. During `rollout --to-version v1 --rollback`, an untouched v1 node crashed and was
started again. The command stopped, and "rolled back" all four nodes to v2 (2 of 2 runs).

**Cause.** Only an automatic rollback left its skipped nodes unmonitored. And `--rollback` reverts every skipped node to the other
version without a comparison, so any failure of a manual rollback, such as a failed command, spread the bad version.

**Fix.** A run is a rollback if the fleet has run its target for longer than another version, by the dates that the gate uses. It monitors
no skipped node, and `--rollback` does not revert it.

**Test.** `RolloutCommandTest.manualRollbackCompletesAlthoughSkippedNodeRestarts` and `rollsBackOnlyToOlderVersion`, which failed before.
The tester's script passes (1 run).

**Cost.** Nodes of an earlier release report only the date of their lease. If all that remain have restarted or rejoined since the canary
started, a resumed deploy counts as a rollback, and has neither protection. A run whose target no node has yet is unaffected.

**What remains.** Another independent model tester restarted the last v1 node in a deploy of v2. That node has no peer from which to inherit
a date, so v1 counts as newer. A manual rollback with `--rollback` that stops then still puts v2 on every node. And, as a regression of
this fix, a resumed deploy that stops is not reverted, and a node whose restart has failed stays down.
The [rollout's record](../../rollout-record.md) has since fixed that for a deploy that `rollout` began. For any other,
`revertsDeployThatAnotherToolBeganAfterLastOldNodeRestarts` and `doesNotRevertManualRollbackOfAnotherToolsDeployAfterLastOldNodeRestarts` are expected to fail.

No fix was built for those. The nodes' dates equal those of a fleet of v2 with a canary of v1, so it needs an order of versions that outlives their
nodes. The first fix stays: the regression needs that restart and says that nothing was reverted, whereas without the fix every
manual rollback with `--rollback` that stopped spread the bad version.
