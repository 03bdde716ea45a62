# Pacing drains, placing shards and gating a rollout

**Decision.** A drain streams state to an upgraded peer before ownership moves, under limits on moves and bytes. Balancing uses
each shard's share of the hash space, and backlogs close the rollout gate.

**Since replaced in part.** [One capacity weight](placement.md) took over the separate rules for young targets.

## Problem

Sixty drains in a row must not stack their work, move a cell more than about once, or make shards oscillate between full nodes.

## What comes from production systems

| Mechanism | Precedent | Here |
| --- | --- | --- |
| State goes to the target before ownership does | Neon promotes warm secondaries; Orleans migrates activations between peers | A drain reads nothing from the bucket |
| Separate limits on moves and on bytes, at both ends | Cruise Control, Elasticsearch | 6 shards and 128 MiB per source, 12 reservations per target |
| Drain to upgraded nodes, and stop balancing meanwhile | Pekko | 1.02-1.08 moves per cell measured over 60 nodes |
| Admit on projected usage, below a lower watermark than shedding | CockroachDB, Elasticsearch | Accept below 80%, evict above 96% |
| Penalize what has just moved | Dicer | A 10 s cooldown, and no return within 6 minutes |
| Gate on backlog, not on a timer | celld's readiness gate; CockroachDB's leases went to nodes that were still catching up | Backlogs close the gate |
| A gate must be able to open | celld compares with a baseline from before the drain | A backlog counts only for 20 s after that node's shards changed |

Their constants do not transfer: Elasticsearch's 40 MB/s would need 50 s for a node with 2 GB. celld's drain token was not adopted,
because waiting for it uses up the drain's own deadline. The gate asks the peers directly and needs no object in the bucket.

Balancing uses the share of the hash space and not load. The hot keys of the workload shift every 10 s, so a load-based balancer
would chase them, and a constant weight makes termination provable.

## What went wrong

| Failure | Cause | Change |
| --- | --- | --- |
| A drain sent 41 of 74 shards to the fullest node | Probably a full send buffer, which counted as a refusal; the drainer then overflowed at once | Large chunks stay within the buffer, and the best target is retried for 0.8 s |
| After a partition a node owned nothing for over 2 minutes | Every shard had left it within 6 minutes, so none could return | Isolation resets that history |
| A state transfer could outlast the drain's deadline | It had no deadline of its own | It stops at 22 s, and the shard moves without state |
| On 2-core VMs, 70% of the slowest 0.1% of reads came from one owner, 15-60 s old | It had the hottest cell while still compiling | A shard above 150 requests/s prefers a target older than 20 s. Not measured by itself, and no help when a key becomes hot later |

Drains of 7,000 cells under load took 3.6 s at the median and 7.3 s at most on 2-core VMs, whose target was out of CPU, and 1.5 s
and 2.5 s on 4-core VMs.

## The longest drain

The median drain of a 60-node deploy took 1.3 s, but the longest 3.6-6.1 s in four runs. Nearly all shards go to the node that has just
started, three at a time, so I suspected slow targets; I did not profile one. After 1.5 s, the drainer now passes over such a
target if another with room and the same version is free.

| Setup | Longest drain before, s | After | Moves per cell before; after |
| --- | --- | --- | --- |
| `tenth` with cells of three times the size, 8 cores of a shared machine, three alternating runs | 2.0-2.4 | 1.5-1.7 | 1.16-1.20; 1.16-1.18 |
| `rumbold`, on different VMs and with other changes | 3.6-6.1 | 2.4-3.3 | 1.02-1.06; 1.04-1.06 |

Write p99.9 was 150-175 ms before and 134-207 ms after in the first setup, and 148-192 and 194-204 ms in the second. The store
counted 262-588 late responses in those three deploys, against 32 in the one before, and one fleet had a p99.9 of 240 ms before its
deploy. In 25 of the 33 seconds above 230 ms, the slowest write's owner was older than 10 s. So I attribute the rise to the machines,
without a control run.
