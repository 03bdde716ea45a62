# A repeat reported an applied command as not applied

**Found by** an independent model tester of the clients and the HTTP API.

**Symptom.** A load balancer exited after a commit. The documented repeat threw `FleetUnavailableException`, which means "not applied",
while the total was 1. The manual's alternative, a query, was wrong too: 20 of 20 interrupted commands took effect after it.

**Cause.** `ReplyDecoder` judged only the attempts of one call.

**Fix.** With the caller's key, only a 200 and a recorded 409 are definite. Every other failure is an `OutcomeUnknownException`, whose
`mayBeAppliedByThisCall()` and cause describe this call alone. The manual no longer suggests a query.

Remembering the keys of unknown outcomes would have kept the exceptions of a key's first use, but misses a repeat by another process.
A separate method for repeats would have left existing programs wrong.

A proxy's own 408, 499 or 2xx is now an unknown outcome too, since it can follow the forwarding.

The manual first said to repeat until a reply or a rejection. An independent model tester of these fixes noted that this never ends for a
method that throws or is unknown. It now says to stop at those causes.

**Test.** `FleetClientTest.keepsOutcomeUnknownWhenRepeatIsRefused` and `reportsUnknownOutcomeForStatusOfProxy`, which failed before.

**Cost.** A caller with its own keys finds `InvalidRequestException`, `CellFailedException` and `FleetUnavailableException` in the cause.
