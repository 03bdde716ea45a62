# A resumed surge succeeded with two nodes of one id

**Found by** an independent model tester of deploys.

**Symptom.** A surge was interrupted while a successor started, and was repeated at once. It exited with 0, and two nodes had the
id `web1-v2`.

**Cause.** Only a ready successor was adopted, and the ids of nodes with the target version were never checked.

**Fix.** A successor that is starting is adopted and awaited. Each successor's id is checked at every poll, and that of each
skipped node at the end.

**Second fix.** A process that has no lease yet is invisible, so it was still started twice. `StartMarker` now records each `start`
in a temporary file until the node is ready or stopped. A run that finds the file first runs `stop` for that id, and goes on if
that fails while the node is not in the fleet, since the process may have exited. The tester's script, whose `stop` cannot end
a successor, still gets exit code 1; with a working `stop` it gets 0 and the right nodes (1 run each).

**Still open** if the surge is resumed on another machine, by another user or with another command. The fleet cannot know of the
process, and `rollout` has no other shared state. Running `stop` before every `start` would cover that, but would give every
existing script a stop of an id that never ran. A node cannot refuse a duplicate id either, since fleets with shared ids run today.
The rollout exits with 1 if both join before its end. `surgeResumedElsewhereStopsSuccessorThatHasNoLeaseYet` is expected to fail.

**A failed attempt.** That `stop` before every `start` was then built. With a script that derives the host from the id and stops
whatever runs there, `--surge 3` stopped three of the stub's five nodes at once, before their successors had started.

**Test.** `RolloutCommandTest.resumedSurgeWaitsForSuccessorThatIsStarting`, `surgeStopsIfSecondSuccessorWithSameIdJoins` and
`resumedSurgeStopsSuccessorThatHasNoLeaseYetBeforeStartingItAgain`, which failed before.

**Cost.** One more `stop` after an interrupted or failed `start`.
