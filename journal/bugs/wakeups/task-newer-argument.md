# A task failed without running when its argument had a newer field

**Found by** a model's [independent check](../../calls-and-tasks.md#independent-check), by reading `TaskAttempt`.

**Symptom.** A version added an `Optional` field to a task's argument, as the manual says. During the deploy or after a rollback, the older version
used up the task's attempts, and the handler got `attempts_exhausted`. With `maxAttempts = 1`, one move of the cell was enough.

**Cause.** The argument is decoded after the claim, and a failure to decode it counted like an exception of the task.

**Fix.** Such an attempt raises the stored `max_attempts` by one, and backs off as usual. Decoding before the claim would run a record's constructor on the
event loop. Returning the attempt's number would let a delayed copy of the claim take it again.

**Test.** `TasksTest.keepsTaskThroughRollbackToVersionThatLacksComponentOfItsArgument`.
