# The test kit's replay window was shorter than a fleet's

**Found by** a model's independent test as a new user (`testkit_replay_window`).

**Symptom.** Repeats after 100 s and 200 s got the first result from a fleet, and `outcome_expired` from the kit. The kit also ran a command with an empty key each time, and retried a stub whose assertion had failed.

**Cause.** A node renews a record when it replays it, and the kit did not. An empty key meant no key. An attempt catches every `Throwable`.

**Fix.** The kit applies the node's renewal, refuses a blank key, and throws a stub's `AssertionError` to the test.

**Tests.** `ExamplesTest.replaysRejectionUntilItsIdempotencyKeyExpires`, which had asserted the short window, and `refusesEmptyIdempotencyKey`; `TasksTest.throwsFailedAssertionOfStub`.
