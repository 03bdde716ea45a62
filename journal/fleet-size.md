# Fleet size

**Decision.** Work that grows with the fleet is paced: splits, discovery, claims and lease polls. In simulation, write p99 then
rises from 86 ms at 60 nodes to 117 ms at 600. [Real machines](real-machines.md) did worse.

The store's throttle does not grow with the fleet, and several protocols involve every pair of nodes. `simulator/scale` looks
for what breaks between 60 and 1,000 nodes. Every figure here is simulated, from one seed, and was taken while the fixes
below were being made.

## Method

The store has 20-150 ms of latency and admits 3,500 writes/s and 5,500 reads/s. A message takes 1 ms. CPU time and bandwidth
are free, so a saturated event loop shows only in a profile. Cells are 200-byte counters, chosen uniformly, and every reply
is checked. The load is 10 or 80 requests/s per node instead of 500, with the byte rate per shared log scaled to match.

The seeded simulator runs one event at a time. This one runs all nodes of each millisecond in parallel, which keeps it
deterministic because no message is faster than that. A simulated second of 600 nodes takes 2-4 s on a busy shared machine.

## Steady state

| Nodes | Requests/s per node | Store writes/s (logs, leases) | Reads/s | Peer calls/s per node | Write p50 / p99 / p99.9, ms |
| --- | --- | --- | --- | --- | --- |
| 60 | 80 | 994 (859, 60) | 143 | 165 | 48 / 86 / 104 |
| 60, after a year of daily deploys | 80 | 1,005 (870, 60) | 143 | 165 | 48 / 87 / 107 |
| 600 | 80 | 2,645 (1,989, 600) | 1,343 | 178 | 65 / 117 / 135 |
| 1,000 | 40 | 3,083 (1,990, 999) | 2,264 | 100 | 76 / 138 / 155 |
| 200 | 10 | 879 (640, 198) | 450 | 26 | 64 / 120 / 135 |
| 600 | 10 | 2,238 (1,580, 600) | 1,345 | 27 | 67 / 126 / 144 |

The runs above 60 nodes ended before a checkpoint was due. At 600 nodes, 8,192 shards with two writes every 150 s add
about 110 writes/s. After formation a node's heap is 0.35 MB at 60 nodes, 1.7 MB at 600 and 2.9 MB at 1,000. Every node calls
every peer, so connections per node grow linearly.

## Changes of the fleet

No run had a false fence or a wrong reply.

| Event | Duration | Moves per cell (minimum) | Write p99 / maximum, ms | Retryable errors |
| --- | --- | --- | --- | --- |
| Deploy of 60, 4 at once | 72 s | 1.14 (1) | 104 / 172 | 0 |
| Deploy of 200, 8 at once | 122 s | 1.11 (1) | 124 / 242 | 0 |
| Deploy of 600, 10 at once; only the first 160 | 81 s | | 127 / 249 | 0 |
| 200 doubled | 25 s | 0.51 (0.5) | 138 / 242 | 0 |
| 400 halved at once | 15 s | 0.57 (0.5) | 136 / 216 | 0 |
| A log writer among 600 crashes | 3.1 s | | 118 / 2,859 | 0 |
| A third of 200 crashes | 4.1 s | 0.35 (0.33) | 2,943 / 4,147 | 0 |
| A third of 600 crashes | 11.6 s | 0.37 (0.33) | 3,389 / 8,543 | 861 |
| All 200 crash, and restart 3-8 s later | 33 s | 1.08 (1) | 7,951 / 8,527 | 23,099 |

## Bottlenecks

1. **Splits.** When the node count passes 91, 182, 363 or 725, every shard splits, at four writes each. Forming 600 nodes had
   38,252 throttled writes, 6,818 of them lease writes, and doubling 200 had a write p99 of 432 ms. With splits paced to 250
   per second for the fleet, neither is throttled and that p99 is 138 ms. The last split of 600 nodes comes after 43 s; before,
   formation ended after 29 s.
2. **Overfilled targets.** Sources that balance at once choose the same targets. The target now checks that it is still
   underloaded. Together with paced splits, doubling fell from 0.554 to 0.509 moves per cell; the two were not measured apart.
3. **The balancer's search** was 30% of the profile of a formation, because a node with no movable shard still tried every
   target. It now selects the movable shards first.
4. **Discovery.** A joining node asked one peer for leases, and then doubled its reads. When 1,000 nodes start within 5 s,
   that peer knows little: all were ready after 43 s, with 844,000 throttled reads. Asking further peers for as long as that
   yields new leases gives 14 s and 91,000.
5. **Restart of a whole fleet.** Every node read every unknown route and fenced lease itself, which starved the recoveries'
   rate-limited reads. Of 200 nodes' shards, 3% were claimed after 30 s. Ranking and counting orphans dominated the profile,
   but a bounded rank alone does not reduce the reads. With claim turns and lease polls that lengthen with the backlog, and
   ended leases passed between peers, all shards are claimed after 33 s. Statuses also named every suspect, at 1.2 MB/s per
   node; they now name three.

## Next

- A third of 600 nodes takes over 10 s to recover. The largest part of the early reads, 16,000 in all, is log segments: each
  failed client of a failed writer reads that log again. One read per log, or a shorter roll-up interval, should reduce it.
  Neither has been tried, nor has a restart of all 600.
- Leases cost one write per node and second beside 2,000 for logs, which by extrapolation reaches the throttle near 1,200 nodes.
- Nodes that leave one after another give shards to those that leave later. Halving over 3 s took 0.72 moves per cell, close
  to the ln 2 that this implies. Only announcing all departures first avoids it.
- Timers that scan all members (`LogSelector`, `Balancer`, `OrphanScanner`) are half of an idle node's profile at 600 nodes.
