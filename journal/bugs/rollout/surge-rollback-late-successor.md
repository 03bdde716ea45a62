# A successor joined after "Rolled back"

**Found by** an independent model tester of deploys as a suspicion, and confirmed by an independent model tester of upgrades.

**Symptom.** The successor joined after `--ready-timeout`. The rollback ran no `stop`, and the new version then took shards.

**Cause.** The rollback stopped only the successors that were in the fleet.

**Fix.** It stops every successor whose `start` was run. If that command fails, the other nodes are still rolled back, and the
failure is reported.

**Test.** `RolloutCommandTest.surgeRollbackStopsSuccessorThatHasNotJoined`, which failed before.

**Cost.** If the `stop` command fails for a node that never started, the rollback is reported as failed.
