# Routing in the Java client

With N nodes behind a load balancer, (N-1)/N of all requests are forwarded. A client that knows the owner saves that hop, but it
must not do worse where the nodes' addresses are unreachable, or when a deploy replaces all of them.

## Options

| Option | Verdict |
| --- | --- |
| Remember `Cell-Owner` per cell | Not built. With 400,000 cells most requests miss, and a handoff invalidates each cell separately |
| Fetch the shard table, send to the owner, fall back on failure | Not built. Where a firewall drops packets, real requests would wait for the 2 s connect timeout, for each node and again after each backoff |
| The same, but a background probe must succeed first | Chosen. The probe also checks that the address answers as that node, since private addresses repeat between networks. It costs one table per node |

The first sketch reported a 409 as "not applied" in every case. That is wrong after an attempt without an answer: a rejection
records no idempotency key, so the delayed attempt can still apply. It is now an unknown outcome. So is a 503 that a proxy wrote.

## Figures

Four nodes and the client on eight cores of a shared machine; the table is in `docs/java-client.md`. For small queries, p50:

| Change | p50 in three rounds, ms |
| --- | --- |
| The JDK's `HttpClient` to a random node | 0.64, 0.72, 0.65 |
| Netty transport alone | 0.51, 0.57, 0.54 |
| With routing | 0.44, 0.44, 0.45 |

Routing gains about 0.1 ms, one loopback hop. Its effect on p99, and on results of 1 MiB, is within the noise. It has not been
measured across a real network.
