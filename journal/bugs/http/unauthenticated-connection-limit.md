# The limit on unauthenticated connections reset real clients, and let silent ones block a TLS port

Both are regressions of the [connection limits](idle-connection-descriptors.md).

**Found by** `DrainScenarios` on a busy machine (the resets), and by an independent model tester of the client and operator fixes (TLS).

**How it showed.** After a cold start, about 19,000 connections reached four nodes at once, and the history had 3,273 violations of the deadline
promise. The ten that it prints are resets after 1.2-1.9 s. With TLS and 1,024 descriptors, 1,200 silent connections delayed a query by 22 s, and 400 delayed `/livez` by 13 s.

**Cause.** Above the limit, the oldest connection closed once its grace period had passed, 1.25 s there, even if its request was waiting unread
for a busy loop. And the grace period began at the accept, so each batch of silent connections from the backlog got another 3 s.

**Fix.** A connection closes only after its loop has polled it once more. For one that has sent nothing, the grace period begins at its TCP handshake,
which Linux reports. Without TLS the period is three times as long, up to 3 s, because the history cannot show whether the node or the client was late.

**Test.** `HttpResourceLimitTest.closesNoConnectionWhoseRequestItHasNotRead` and `HttpsTest.silentConnectionsUseTheirGracePeriodInTheBacklog` fail without it.

**Cost.** New clients wait up to 3 s behind a flood of silent connections. Connections that send one byte and then nothing still get the whole period after
their accept: about 670 per second pass on a plain port, and the limit per 3 s with TLS. That was [fixed later](stalled-handshakes.md).
