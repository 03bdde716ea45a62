# A quiet node stopped before HAProxy had noticed

**Found by** an independent model tester of the clients and the HTTP API.

**Symptom.** A node without recent requests closed its port 2 s after SIGTERM. HAProxy needs up to 6 s, and 5 of 10 commands got 503.

**Cause.** The node took a silence for proof that the load balancer had stopped sending. Traffic that merely pauses at SIGTERM has the
same effect, so a special case for an empty history would not suffice.

**Fix.** If a health check polls the cell port, the node serves for three of the longest recent intervals, each at least 2 s, plus 0.5 s.
Several checkers make the intervals look shorter, so the manual gives an ALB a `--shutdown-delay`.

**Test.** `NodeServerTest.servesUntilLoadBalancerHasNoticedStopOfIdleNode`, which failed before. Behind HAProxy, 40 of 40 commands
succeeded that began 2.5 s after an idle node's SIGTERM.

Direct clients were checked again: 20 connections each of Python's `http.client` and Node's `http.Agent`, with pauses of up to 0.5 s, lost
none of 2,275 and 2,329 commands in three stops. A connection that is idle for longer than the stop keeps its documented race.

**Cost.** Behind HAProxy a stop takes at least 6.5 s, and with checks that are over 8 s apart, 25 s.
