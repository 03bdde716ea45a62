# Idle connections took every file descriptor

**Found by** an independent model tester of overload and memory limits.

**Symptom.** With 1,200 idle connections and a limit of 1,024 descriptors, no new request or probe was answered, and store connections
failed.

**Cause.** No listener limited its connections.

**Fix.** `ConnectionLimits` divides the descriptors, and leaves a quarter, at most 2,048, for the store, peers and files. A new
authenticated connection replaces the longest idle one, or gets 429 if all are busy. Connections that have not authenticated have their
own limit on each of the three ports, so they cannot displace the others. Above it the listener stops accepting until the oldest has had a
grace period, which keeps a burst of real clients in the backlog instead of closing them.

**Test.** `HttpResourceLimitTest`: `replacesLongestIdleConnectionAtLimit`, `refusesNewConnectionAtLimitIfNoneIsIdle` and
`closesOnlyUnauthenticatedConnectionsAtTheirLimit`. All failed before. In the original case a query now takes 0.2 s.

**Regression.** With 4,096 descriptors, an independent model tester of these fixes saw 88 of 600 simultaneous TLS calls fail without
retries, because the grace period was 256 ms. A TLS connection now has at least 3 s (`HttpsTest.givesHandshakeThreeSecondsAtLowConnectionLimit`).
Granting that only after the connection's first bytes still failed 35 calls.

**Cost.** A node keeps fewer connections than it has descriptors. A request that crosses the close of its idle connection has an unknown
outcome. The grace period caused [two further bugs](unauthenticated-connection-limit.md).
