# A resumed rollout exited with 0 after an upgraded node had crashed

**Found by** an independent model tester of surge deploys.

**Symptom.** `rollout` was interrupted after its first node and run again. That node was killed during the second run, which exited with
0 and left 3 of 4 nodes (3 of 3 runs, with and without `--surge`).

**Cause.** Only the nodes that the current run had replaced got an `UpgradedNodeMonitor`. Those that it skipped got none.

**Fix.** Skipped nodes are monitored too, unless they are already leaving. A rollback, [also a manual one](manual-rollback-reverted.md), does not monitor the nodes that it skips.

**Test.** `RolloutCommandTest.resumedRolloutStopsIfSkippedNodeCrashes` and `resumedRolloutWaitsForSkippedNodeThatIsStarting`, which failed
before. The tester's script passes with and without `--surge` (1 run each).

**Cost.** A resumed run waits for a skipped node that is not ready, and stops if one is removed on purpose meanwhile, as an uninterrupted
run does.
