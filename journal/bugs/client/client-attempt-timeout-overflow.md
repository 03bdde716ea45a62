# A very long `attemptTimeout` made calls hang

**Found by** an independent model tester of the clients and the HTTP API.

**Symptom.** With `Duration.ofMillis(Long.MAX_VALUE)`, a call did not end.

**Cause.** The conversion to nanoseconds threw inside a Netty listener, so the attempt was neither sent nor completed.

**Fix.** `ClientOptions` limits the value to 365 days.

**Test.** `FleetClientTest.acceptsAttemptTimeoutThatOverflowsInNanoseconds`, which failed before.

**Cost.** None.
