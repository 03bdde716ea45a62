# The rollback of a resumed surge left a node of the new version

**Found by** an independent model tester of the operator's tools.

**Symptom.** A surge was interrupted while two successors were starting, and resumed at once. The `start` of the first then failed.
The command printed "Rolled back to v1", but the second successor joined as a fifth node and owned shards (2 of 2 runs).

**Cause.** A rollback stopped only the successors that its own run had started, or had seen in its first view of the fleet.

**Fix.** It also stops each successor whose `StartMarker` an earlier run has left.

**Test.** `RolloutCommandTest.rollbackOfResumedSurgeStopsSuccessorThatOnlyEarlierRunHasStarted`, which failed before. The tester's
script passes (1 run).

**A regression of the fix.** Another independent model tester's `stop` exited with 1 for a node that did not exist, so a stale marker made a
complete rollback report a failure. The rollback now only prints that failure if the successor is not in the fleet, as a resumed surge tolerates it.
`rollbackReportsFailedStopOfEarlierSuccessorOnlyIfItIsInFleet` failed before, and that tester's script passes (1 run).

**Cost.** A stale marker causes a `stop` of a node that is not running. If that `stop` fails for a successor that is still starting, the
successor can join after "Rolled back". A surge that is resumed on another machine has no markers.
