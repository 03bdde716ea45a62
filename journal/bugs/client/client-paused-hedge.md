# A paused client sent an expired hedge

**Found by** an independent model tester of the clients and the HTTP API.

**Symptom.** A client was stopped for 190 s while hedges waited for connections. It then wrote one, and that cell had a total of 2.

**Cause.** The timeout was checked before the wait for a connection, not before the write. Nor was a waiting attempt withdrawn when
its call had ended.

**Fix.** `AttemptSender` checks both clocks and the call's state immediately before the write. It waits for the TLS handshake first,
because Netty would otherwise hold the written request for as long as that takes. A pause after the check is covered by the
[deadline](client-delayed-request.md).

Host names were resolved on the I/O threads, so a DNS outage could stall them like a pause. Lookups now have their own threads.

**Test.** `CallDeadlineTest.withdrawsAttemptThatWaitsForConnectionAfterPauseOrCancellation` and `RandomAddressResolversTest`. Each
fails without its fix. With separate processes, all 20 cells had a total of 1.

**Cost.** Two clock readings per attempt, and a thread for each host name that is being resolved.
