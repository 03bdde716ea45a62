# The documented repeat applied a command twice

**Found by** an independent model tester of the clients and the HTTP API.

**Symptom.** With a `retryTimeout` of 90 s, a repeat began 110 s after the first call and succeeded at 188 s, with a total of 2.

**Cause.** The repeat got a whole new `retryTimeout`. 120 s and 90 s exceed the 170 s for which a record is kept.

**Fix.** A command with the caller's key retries for at most 30 s, and its [deadline](client-delayed-request.md) is 45 s after its
call (`CallDeadline`). A longer retention was rejected, because records use memory and delay erasure.

**Test.** `CallDeadlineTest.retriesOnlyCommandWithNewKeyAfter30Seconds`, which fails without the limit. With separate processes the
repeat ended at 140 s with an unknown outcome, and the total was 1.

**Cost.** A `retryTimeout` above the default has no effect on commands with the caller's key.
