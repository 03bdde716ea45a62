# "Rolled back" was reported while a node went on to run the new version

**Found by** an independent model tester of deploys.

**Symptom.** The restart command failed while the restart continued. The rollback skipped the node, which then became ready with
the new version.

**Cause.** A node was skipped by its version alone, although it was draining and about to exit. A surge had the same mistake:
after a failed `stop`, it stopped the successor of a node that was exiting.

**Fix.** A draining or drained node is restarted whatever its version. A rollback restarts every node whose command failed; a
ready one comes last, since its command may fail again. After a failed `stop`, a surge replaces the successor instead of stopping
it.

**Test.** `RolloutCommandTest.rollbackRestartsNodeWhoseCommandHasFailedAfterAllOthers`,
`restartsDrainingNodeThatReportsTargetVersion` and `surgeRollbackReplacesNodeThatDrainsAfterFailedStop`, which failed before.

**Cost.** One needless restart if the command had no effect.

**Regression.** An independent model tester of the operator commands let a surge's `stop` fail without effect. The rollback replaced the
successor, kept the old node too, and reported success. It now repeats that `stop` once the replacement is ready, without the gate,
and reports the extra node as a failure if the command fails again. Tests: `RolloutCommandTest.surgeRollbackRepeatsStopThatHadNoEffect`
and `surgeRollbackKeepsNodeThatIsItsOwnReplacement`.

**No fix for a `stop` that fails twice.** The exit code does not say whether the signal is still on its way, as after an `ssh`
that timed out. In both cases the fleet shows the same ready node, for any length of time. A rollback that removed the replacement
would leave the fleet one node short in the one case, and would report success. So it keeps the capacity, fails, and names the
extra node. `surgeRollbackLeavesNoExtraNodeAfterStopThatFailedTwice` is expected to fail.

**A failed attempt.** After the second failure, the rollback stopped `n1-v1` instead. The stub fleet then had five nodes, and the
command reported "Rolled back to v1". But nothing distinguishes this run from one in which either `stop` of `n1` takes effect
later, which leaves four nodes after a reported success. A named extra node is the safer result, so the change was dropped.
