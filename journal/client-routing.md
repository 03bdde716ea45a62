# Routing in the Java client

**Decision.** The client fetches the shard table, and sends to an owner only after a background probe has reached it.

**Since replaced in part.** A rejection [now records its key](replies-without-writes.md), so a recorded 409 is a definite outcome.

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

Open-loop queries to four local nodes that share eight cores with the client, on a machine with other load. Each range covers three
alternating rounds of 3 s.

| Result, rate | Client | p50, ms | p99, ms | Client CPU per query, ms |
| --- | --- | --- | --- | --- |
| 100 bytes, 3,000/s | The JDK's `HttpClient`, to a random node | 0.64-0.72 | 2.5-4.1 | 0.28-0.35 |
| | `FleetClient`, `routeToOwner(false)` | 0.51-0.57 | 2.5-3.1 | 0.13-0.15 |
| | `FleetClient` | 0.44-0.45 | 2.0-4.4 | 0.13-0.16 |
| 1 MiB, 50/s | The JDK's `HttpClient`, to a random node | 12.1-15.4 | 23-32 | 6.8-9.4 |
| | `FleetClient` | 13.3-13.4 | 24 | 8.3-9.3 |

[`ClientBenchmark`](../client/src/test/java/io/cellfleet/client/ClientBenchmark.java) prints these, given the nodes' URLs.
`bench --route-to-owner` uses the same routing under a full workload.

For small queries, each change by itself:

| Change | p50 in three rounds, ms |
| --- | --- |
| The JDK's `HttpClient` to a random node | 0.64, 0.72, 0.65 |
| Netty transport alone | 0.51, 0.57, 0.54 |
| With routing | 0.44, 0.44, 0.45 |

Routing gains about 0.1 ms, one loopback hop. Its effect on p99, and on results of 1 MiB, is within the noise. It has not been
measured across a real network.

On the same cores, `bench --nodes 4 --cells 1000 --size-scale 0.05 --rate 2000 --scenario warmup:8s,steady:8s`, alternately without
and with `--route-to-owner`. The nodes are less than a minute old. Four earlier runs that included a deploy were ended by a 75 s
limit on the command, and gave no figures.

| Entry node | Write p50 / p99, ms | Read p50 / p99, ms | Node CPU per request, us |
| --- | --- | --- | --- |
| Random | 55.3 / 99.3 | 2.1 / 21.5 | 2022 |
| Owner | 53.8 / 104.2 | 1.4 / 28.1 | 1780 |
| Random | 55.4 / 103.2 | 2.3 / 34.1 | 2218 |
| Owner | 56.4 / 97.9 | 1.5 / 10.4 | 1802 |
| Random | 55.5 / 126.0 | 2.0 / 51.2 | 2009 |
| Owner | 55.5 / 104.5 | 1.8 / 34.7 | 2059 |
