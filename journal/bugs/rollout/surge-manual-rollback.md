# A manual rollback of a surge left extra nodes

**Found by** an independent model tester of the rollout record, against a stub of the fleet.

**Symptom.** A surge of three nodes was killed, and a surge to the old version then exited with 0 and more than three nodes. A successor that
had no lease yet was not stopped, so it could join with the new version afterwards.

**Cause.** A run took successors only from a record to its own version. So it gave an unused successor a successor, although the predecessor still ran.
Only `--rollback` knew better.

**Fix.** If the predecessor is ready with the target version, it counts as that node's successor, so the node is only stopped. A rollback
ignores a failed stop of a node that is not in the fleet, as a resumed surge does.

**Test.** `InterruptedRolloutTest.nextSurgeLeavesAsManyNodesAsBefore`, of whose 24 cases 8 failed before.

**Cost.** If an interrupted stop of the predecessor takes effect only after the rollback, the fleet is one node short.
