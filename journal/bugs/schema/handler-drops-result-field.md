# After a rollback, a handler consumed a result without its newer field

**Found by** reading the code, and reproduced by an independent model tester: `handler_drops_result_field`.

**Symptom.** A task returned `declinedCents=500`. The older handler ran without it, and consumed the only copy.

**Cause.** Results were decoded like state, which keeps its unknown members; a result does not.

**Fix.** `OutcomeCheck` leaves the handler pending if the result has a member that its version lacks, unless that is null or `@Replaces` names it.

**Test.** `TasksTest.keepsResultThroughRollbackToHandlerThatLacksItsComponent`, which replaces a test of the old behavior, and `PendingWorkSchemaTest.readsResultAfterComponentWasAddedOrAbandoned`.

**Cost.** During a deploy or after a rollback, such a handler waits for the new version or for `--replaces`, as a message with a newer field does.

**Rejected.** Waiting also for a field that `@Replaces` names, as arguments do. Each result that an old node returns during that deploy would wait for ever, which 0.4.0 served.
