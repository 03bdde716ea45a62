# 600 nodes on real machines

## The question

The simulator shows that 600 nodes [join in linear reads](linear-joins.md) and fit the store's limit. It has no CPU time, no TCP or TLS, and no pauses, and the
last run of that size refused 16,182 requests and fenced healthy nodes ([real-machines.md](real-machines.md)). One machine of 32 cores holds about 60 nodes.

Do 600 processes deploy under load, and restart together, without a refusal or a false fence?

The smallest cluster that answers this gives each node one core, since a start needs that much. Four nodes share a VM.

## The result: no

One run at 91a31be9, on 150 VMs with four nodes each, behind user-space tunnels. The load was 7,200 requests/s to 90,000 cells of a tenth of their size. Latencies are in ms.

| Step | Write p50 / p99 / p99.9 | Refusals | Running nodes fenced | Store writes/s; reads/s; throttled | Network probe p99 |
| --- | --- | --- | --- | --- | --- |
| Start | | | 5 | | |
| Steady, 30 s | 96 / 166 / 282 | 0 | 0 | 1,630; 2,703; 0 | 31 |
| Deploy, 50 at once, 252 s | 101 / 261 / 960 | **140** | **15** | 1,868; 3,037; 0 | 51 |
| Restart of all | No load | | **30** in 180 s | 880; 4,967; **1.75 million** | 1,711 |

No promise was broken in 2.5 million operations. Most fences of the deploy took all four nodes of one VM that had stalled.

**The restart collapsed.** The simulator had predicted about 20 s. Half of the nodes had joined after 38 s, half of the leases were recovered after about 130 s, and 12 nodes were
not ready after 180 s. Round trips between peers took up to 1.3 s. The throttled reads were of leases, ownership records and shared logs, and each node's own lease was among the most frequent.
Twelve sweeps then logged a missing recovery result, probably one that another sweeper had deleted; that is not traced.

## The probable cause

The run did not record the reads by prefix, so this comes from the simulator. Its messages had cost no time. With `--message-micros`, each node handles them one after another.
210 nodes on 35% of the store's limits, at 400 and 800 µs a message, then collapsed in their start, with the same signs: 1.5 million throttled reads in 40 s at 800.

**Failure detection sustained the congestion that triggered it.** With late heartbeats everywhere, each node voted on eight suspects three times a second. A vote is one read of a lease
and up to 192 calls, which at 600 nodes would be 14,000 reads a second. The real store was offered 14,700. Each late link also searched for a relay.

| Simulated start of 210 nodes at 400 µs | Calls per node and second, from 20 to 30 s | Outcome |
| --- | --- | --- |
| Before | 2,100, and rising | Not ended when I stopped it after 30 s |
| At most one vote per 3 s may reach its timeout | 770, and rising | Not ended after 40 s; it had a quarter of the shards |
| One per 10 s. Also, many failed links are probed less often, and a late one gets no relay | 345 | All shards served after 33 s, with **13 false fences** |

The restart of that last fleet recovered and claimed most shards within 20 s. It then **kept fencing running nodes**, 43 by the time that I stopped it after 37 s.

Both limits apply only above 32 peers or failed links. They cost time: after three undecided votes, a real failure may wait for the lease's expiry, and 200 broken links get their relays about a second later.
The simulated nodes never report an overload, and fixed costs count three times as much as at 600 nodes, so this model is harsher than a real fleet.

Four further changes follow from the real logs and the code. None was measured by itself:

- A joining node waits up to 45 s for a busy directory, instead of reading twice as many leases in each round. A query's timeout grows with its size.
- While reads are throttled, a health check in a large fleet asks peers instead of the store. Its GET had preceded those of recoveries.
- The waits of a cold start, for recoveries and for readiness, grow with the fleet.
- A node that is cut off has at most three polls of its lease in flight.

**None of this has run at 600 nodes, real or simulated.** The false fences remain: a vote sends 160 heartbeats to a node that is already slow. The directory also still serves every node by itself.
