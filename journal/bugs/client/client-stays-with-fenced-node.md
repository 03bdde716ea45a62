# The client kept retrying on a node without the store, while others were ready

**Found by** two independent model testers of the client. The third case came from reading the code.

| Symptom | Cause | Fix |
| --- | --- | --- |
| One seed had lost the store, and the other two were down for 31 s. For 20 s after they were ready, every attempt got 503 from the first | A 503 keeps a seed reachable, and the delay between the others' probes had grown to 30 s | That delay is at most 1 s for a seed |
| Behind HAProxy in TCP mode, one of three nodes lost the store. In 75 s, 6 and 10 calls of six clients failed after their whole 30 s | The node answers 503 and keeps the connection, which the pool returns for each retry | A 503 from a seed closes a connection that is at least 1 s old |
| Two known nodes lose the store, and the others restart at new addresses. Attempts alternate between the two | Refreshes asked only reachable known nodes, whose tables are empty | After a node's table without a live lease, the next refresh asks a seed |

**Rejected.** Closing the connection after every 503: in a store outage, each retry of each call would then open one, with a TLS
handshake. Marking a node without a lease as unreachable: after an outage, a client whose seeds are gone would wait up to 30 s for its probes.

**Test.** In the order of the table: `FencedSeedTest.keepsProbingUnreachableSeedAtShortIntervals`,
`LoadBalancerTest.retriesOnNewConnectionAfterRepeatedStatus503` and `FencedSeedTest.asksSeedsWhileAllKnownNodesAreFenced`. Each fails
without its fix.

**Cost.** A client that needs its seeds probes each unreachable one every second. While a seed answers 503, each connection in use is
replaced at most once per second. A client without retries can still get a 503 on each connection that leads to the fenced node.
