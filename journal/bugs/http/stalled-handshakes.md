# Connections that sent one byte blocked a TLS port

**Found by** reading the fix for [silent connections](unauthenticated-connection-limit.md).

**How it showed.** With TLS and 1,024 descriptors, 1,200 connections that sent one byte delayed a new client's query by 28.1 s, and 400 delayed
`/livez` by 18.1 s. The peer port has the same code.

**Cause.** Only a connection without any input used its grace period in the backlog. One byte earned 3 s from the accept, so the port
accepted only its limit of connections per 3 s.

**Fix.** The period now counts from the TCP handshake until the node has something to answer: a whole `ClientHello`, or a whole request.
Linux reports the time since a socket's last output, which further bytes of input do not reset. The same case now takes 4.2 and 3.4 s.

**Test.** `HttpsTest.connectionsWithOneByteUseTheirGracePeriodInTheBacklog` and `furtherBytesOfIncompleteRecordDoNotRenewGracePeriod`. Both failed before.

**Cost.** Above the limit, a client that has not completed its first message 3 s after connecting is closed, even if it has sent a part.

**Not fixed.** Connections that stop after a whole `ClientHello` still delay the query by 27.5 s, and `/livez` by 18.1 s.
`HttpsTest.servesClientBehindConnectionsThatStallAfterClientHello` shows that, and is expected to fail. The node cannot tell them from real
clients before a round trip, which begins only at the accept. A shorter period [was tried](idle-connection-descriptors.md), and reset 88 of 600
real calls. Not tried: a shorter period for addresses whose connections expire, which does not help behind a proxy.
Established connections are not affected.
