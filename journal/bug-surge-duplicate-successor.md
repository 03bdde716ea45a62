# A resumed surge succeeded with two nodes of one id

**Found by** an independent model tester of deploys.

**Symptom.** A surge was interrupted while a successor started, and was repeated at once. It exited with 0, and two nodes had the
id `web1-v2`.

**Cause.** Only a ready successor was adopted, and the ids of nodes with the target version were never checked.

**Fix.** A successor that is starting is adopted and awaited. Each successor's id is checked at every poll, and that of each
skipped node at the end.

**Limit.** A process that has no lease yet is invisible, so it is still started twice unless the user's command prevents that. The
tester's script takes this path, and now ends with exit code 1. A duplicate that joins after the rollout's end is reported by the
next one.

**Test.** `RolloutCommandTest.resumedSurgeWaitsForSuccessorThatIsStarting` and `surgeStopsIfSecondSuccessorWithSameIdJoins`, which
failed before.

**Cost.** None.
