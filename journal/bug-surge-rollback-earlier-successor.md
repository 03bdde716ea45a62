# The rollback of a resumed surge left a node of the new version

**Found by** an independent model tester of the operator's tools.

**Symptom.** A surge was interrupted while two successors were starting, and resumed at once. The `start` of the first then failed.
The command printed "Rolled back to v1", but the second successor joined as a fifth node and owned shards (2 of 2 runs).

**Cause.** A rollback stopped only the successors that its own run had started, or had seen in its first view of the fleet.

**Fix.** It also stops each successor whose `StartMarker` an earlier run has left.

**Test.** `RolloutCommandTest.rollbackOfResumedSurgeStopsSuccessorThatOnlyEarlierRunHasStarted`, which failed before. The tester's
script passes (1 run).

**Cost.** A stale marker causes a `stop` of a node that is not running. A surge that is resumed on another machine has no markers.
