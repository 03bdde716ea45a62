# A move or swap in two writes lost or misplaced a newer field

**Found by** an independent model tester of upgrades: `two_write_move_drops_newer_field`, `two_write_swap_misplaces_newer_field`, and a move from a list into a map.

**Symptom.** After a rollback, "add the copy, then remove the original" lost a line's engraving. A swap in two writes exchanged two phone numbers, and a guest from a waiting list got the previous guest's.

**Cause.** Each write was compared only with the removals before it, rebuilt entries were counted per write, and removals were noticed only in a collection with an unknown member.

**Fix.** `StateRewriter` reports every change, and `AmbiguityCheck` [decides once](../../newer-members-per-command.md), after the method has returned.

**Test.** `NewerFieldPropertyTest`, and three edits of `NewerStateTest`.

**Cost.** An old version can no longer rebuild two elements of a list with a newer field. The log has the method, but no stack trace of the write.
