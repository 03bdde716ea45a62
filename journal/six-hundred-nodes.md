# 600 nodes on real machines

**Result.** All 600 nodes now restart in 68-69 s without a false fence; the target is 20 s. Two restarts had collapsed before, and the second showed why.
A deploy still refuses requests and fences nodes on machines that are short of CPU time. No run broke a promise.

## The question

The simulator shows that 600 nodes [join in linear reads](linear-joins.md) and fit the store's limit. It has no CPU time, no TCP or TLS, and no pauses, and the
last run of that size refused 16,182 requests and fenced healthy nodes ([real-machines.md](real-machines.md)). One machine of 32 cores holds about 60 nodes.

Do 600 processes deploy under load, and restart together, without a refusal or a false fence?

The smallest cluster that answers this gives each node one core, since a start needs that much. Four nodes share a VM.

## The first run: no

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

## The second run

### The question

The limits above have not run at 600 nodes. In the simulator, a start still fences running nodes, and searches for relays keep it congested; both stop if nodes
hold no votes and use no relays while most of the fleet is young. The simulator's cost of a message is a guess, and one machine holds a tenth of the fleet.

Do 600 processes now deploy and restart without a refusal or a false fence, and does the restart need those further rules? The cluster is that of the first run.

### In the simulator

The start of 210 nodes above had 24 false fences after 20 s, and took minutes to simulate. So these runs used 70 nodes, at 12% of the store's limits and 1,200 µs a message.
Each row is one seed. The rules applied from 33 known peers on, and in the last row from 21 young ones.

| While most nodes are young | The start | Calls per node and second | False fences in the start; in a restart |
| --- | --- | --- | --- |
| No change | Not complete after 90 s | 216, of which 186 are heartbeats or relayed | 4; not reached |
| No votes | Not complete after 60 s | 200 | 4; not reached |
| No votes or relays | Complete after 39 s | 77 | 9, four of them as cut off; 1 |
| No votes or relays, and no node declares itself cut off | 35 s | 47 | 5; 0 |
| The same, but a failed link still gets a relay | 31 s | 77 | 3; 0 |

**Searches for relays sustain the congestion,** because every peer of a slow node sends it further heartbeats through two others. The fences that remain are votes of the first 9 s, and I did not trace why the rules missed them.

### On real machines

One run of b5a34c76 with the fourth row's rules. The median VM had 2% steal, and the worst 42%. Latencies are in ms.

| Step | Write p50 / p99 / p99.9 | Refusals | Running nodes fenced | Store writes/s; reads/s; throttled | Probe p99; schedule lag p99 |
| --- | --- | --- | --- | --- | --- |
| Start: all joined after 30 s | | | 0 | | |
| Steady, 30 s | 101 / 169 / 279 | 0 | 0 | 1,603; 2,547; 0 | 42; 11 |
| Deploy, 50 at once, 276 s | 101 / 241 / 2,468 | **7,009** | **5** | 1,859; 3,001; 0 | 24; 4 |
| Restart of all: **one node had joined after 124 s** | No load | | 1 | 341; 1,866; 53,398 | |
| Another restart without those rules, at 10 nodes a second: 99% of the shards claimed after 35 s | No load | | 4 | | |

No promise was broken in 2.5 million operations, but the read-back failed in the collapse. A cell moved 1.35 times.

- **The refusals are one event.** All 6,785 answers of 429 came within 20 s. The hottest cell shifted to a node that had joined 9 s before, on a VM that was 6% idle. That node needed
  5 s to give the shard away, and the retries then overloaded the next owner. The slowest write took 10.0 s. The other refusals were 20 answers of 503, and 204 attempts that were not sent.
- **All five fences hit one VM,** with 35-57% steal and 2-9% idle time at those moments, and incarnations that were 1-18 s old. A real-time probe on each of its cores saw no stall of 0.1 s.
  So that VM was starved and not paused, unlike what I had assumed of the first run.
- **The restart collapsed because every node recovered the same leases.** A joining node first reads the eight lowest leases, and finds their processes gone. It knows hardly any running peer,
  so it ranks first for each, polls it five times a second, and recovers it. The logs of 278 nodes name the records of one lease, and those of 250 the next one's.
  Leases took 93-97% of the store's reads from 12 to 24 s, which starved the proofs that the directory needs.
- **The store's network then failed.** After 30 s its requests timed out, and each retry opened a connection. The VM that I examined had 262 attempts to connect pending, and the store had sent
  5.2 million SYN cookies, with its tunnel at 97% of a core. It served under 2,000 reads a second, and throttled none. S3 would not fail in this way.

So the first run's probable cause, the votes, was at most a part. Its counters would have shown this one, had they been recorded by key.

## The third run

### The question

The second run's restart collapsed because hundreds of joining nodes recovered the same few leases, which the simulator does not show. Does it end once
a node polls no lease before it knows the fleet, and are the rules for a mass start needed beside that? The same cluster restarts with each variant, and runs no deploy.

### The answer

The rules are those of the simulation's last row. They apply while over 100 peers, and most of the fleet, are younger than 90 s. Times are from the kill, in seconds; in the first row, from the start of the processes.
The median VM had 5-7% steal, and the store's up to 53%.

| Restart of all, in this order | Last recovery; last claim | Ready: half; all | Running nodes fenced |
| --- | --- | --- | --- |
| No polls before the fleet is known, and the rules | 55; 57 | 52; 68 | 0 |
| Without the rules | 66; 66 | 58; 72 | **47**, most of them as cut off |
| With them again | 45; 55 | 51; 69 | 0 |

**Both changes are needed, and both are in.** Only the first restart followed a load. Every cell was read back after it, and no promise was broken in 395,000 operations. That run's
step still timed out, because my script started the nodes over two minutes after the kill. The old code did not run on these machines.

**The target of 20 s is missed,** at two limits. A JVM needs 6 s to start beside three others. Until about 25 s, the store's 5,500 reads a second go to leases, about 125 for each node. From then until about 55 s,
the median VM is under 15% idle: each node opens 599 connections and learns 1,200 leases on one core, beside the tunnels and the compiler. I did not separate those costs.

**This fleet's first start and its 25 s of load went badly,** with the rules:

- During the preload, the store's VM had 48-61% steal for 40 s, and sent 292,000 SYN cookies. It served as few as 94 lease writes a second, and 71 leases expired. Observers whose own renewals still succeeded fenced them.
- When the load began, votes fenced 11 nodes that were over 80 s old. Eight were on two VMs with 39-72% steal, and three on VMs that were 0-9% idle. Writes took 124 / 1,510 / 2,791 ms in the steady step, and 59 requests got 503 or 504 in both steps.

**What the rules cost.** For 90 s after such a start, a paused or lost node keeps its cells until its lease expires, which is 3-6 s instead of 1 s, and longer on a congested store. A node that is cut off from its peers
keeps them until `IsolationDetector` gives them away. A killed process is still fenced at once.

## Simulated again for 0.4.0

One seed of the release candidate, by `simulator/scale --nodes 600 --shard-depth 13 --quiet-seconds 1 --rate 10 --steady-seconds 8 --phases steady,crash_third`. Messages cost no time.

| **Simulated**, 600 nodes | Result | Target |
| --- | --- | --- |
| A start | All shards served after 16.4 s | |
| Steady write p50 / p99 / p99.9, ms; store writes/s | 84 / 135 / 154; 2,205 | |
| A third crashes: all shards claimed; the slowest write | 2.9 s; 2.7 s. Earlier runs took 3.0-3.2 s | 3 s |

No request failed, and no running node was fenced. The run took 18 minutes on a busy machine, so the simulated deploy and restart of 600 nodes, the 1,000 nodes and `sale` were not repeated.

## What remains

- A node whose machine is starved is still fenced by a vote after 0.4 s. It answers too late to say that it is overloaded. That is the price of a takeover in one second.
- A young node with a hot cell refuses requests for seconds before it gives the shard away.
- A node has up to 64 connections to the store for ownership alone, and replaces each one that times out. Nothing limits its attempts to connect.
