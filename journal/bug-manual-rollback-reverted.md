# One crash during a manual rollback put the bad version on every node

**Found by** an independent model tester of the operator's tools. It was a regression of [an earlier fix](bug-rollout-resumed-crash.md).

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
