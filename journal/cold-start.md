# A cold start under load

**Decision.** In a cold start a node reports ready only once it and its peers have restored their shards, for at most 8 s, and
answers 503 meanwhile. The scenario still missed its 10 s in about one run of six on 30 VMs.

**Since replaced in part.** The admission limits that are compared here gave way to [one queue](admission-queue.md).

`DrainScenarios` drains four nodes at once and restarts them under 2,000 requests/s, with 28,000 cells. Every probe cell must
accept a write within 10 s of the last join. The nodes, store and generator share a VM of 8 cores.

## Problem

Each request that cannot be served is retried about ten times, so the new nodes refused 20,000 requests a second. That took the
CPU time that claims and loads needed. One run per round had hidden how often the scenario fails.

| Design, cumulative | Runs over 10 s | Join to service, s |
| --- | --- | --- |
| Ready as soon as the lease is live | 5 of 6 | 6.9-15.8 |
| Ready once the node has claimed and loaded its shards, for at most 8 s | 3 of 10 | 5.9-11.7; about 21 in one more run |
| Also wait for restoring peers | 6 of 11 | 5.8-12.3 |
| Leave shards to peers that are still joining (d533e15) | 2 of 13 | 4.4-11.4 |

In the run of 21 s, one node joined 1.5 s early and claimed most shards. The others had nothing to restore, reported ready, and
forwarded the retries to it. The third row ended that collapse, with its 5 s timeouts, but is no faster otherwise.

## A mistake

The scenario counted from readiness, so the second design seemed to pass 8 of 8 runs in 0.2-2.0 s. An independent audit pointed
out that it had moved the restore out of the measured interval. All deadlines of a fleet's restart now count from the join. The
generator sends only to ready nodes, so the restore itself ran without load. The scenario now has a second variant, whose
clients send to all nodes while none is ready, as a load balancer that fails open does.

## Two causes outside the claims

I had expected the restore to be short of CPU or of concurrent loads. A per-thread profile showed 5 of the 8 cores idle during it.

- **Large cells.** Load ranges are aligned powers of two, so dozens of nearly empty ones surround a cell above 6 MiB. A shard loaded
  one range per poll of 50 ms. One step now starts all ranges up to 6 MiB in total. The background prefetch after a crash had the
  same fault, at 100 ms per range.
- **The stop.** The last nodes held their requests for 7.5 s, waiting for an owner that could not appear. That made the outage
  5.6 s longer, and the backlog of retries with it. A drained node whose peers all drain now refuses at once.

Each row is one run on each of the same six VMs.

| Design | Join to service, s | With clients that ignore `/readyz` |
| --- | --- | --- |
| 58a801b | 6.5-**10.3** | |
| Both fixes, which were not measured apart | 3.9-6.9 | 4.7-**12.0**, and 3.8-**10.2** in a second run |
| Also continue the warm-up during the restore | 4.1-7.9 | |
| Instead, report ready as soon as 100 requests wait | | 5.4-9.1 |
| Instead, refuse during the restore with the prepared 429 | | 3.9-7.4 |
| Instead, refuse with the ordinary 503. Kept (b7ab676) | 2.7-7.7 | 2.2-7.5 |

The first run of the second variant also lost 183-1,315 connections to stopping nodes on four VMs, and failed its history check on a
fifth. That was the bug of [the 600-node run](real-machines.md), on one machine. It has not recurred in the 24 runs since its fix.

One later run of each variant, on other VMs, took 6.0 and 9.5 s, so the margin is still thin on some.
What remains on a slow VM is the backlog: about 20,000 retries reach nodes whose compilers take half of the CPU time.

## Thirty machines

Six VMs had hidden a tail. On 30 VMs of 8 cores, the scenario **exceeds its 10 s in about one run of six**, mostly on the same few
machines and with at most 7% steal. No run lost a write. In the three logs that I read, the nodes had joined, and then refused
77,000-360,000 attempts while their shared logs timed out. Rows with the same letter alternated.

| Build | Variants | Failed | Median; slowest, s |
| --- | --- | --- | --- |
| a: 2caa1f2 | Both | 9 of 59 | |
| a: With [the narrower admission limit](overload.md) | Both | 2 of 58 | |
| b: 1e4cb65 | Clients ignore `/readyz` | 6 of 30 | 7.2; 17.9 |
| b: Without [the refusals of a starved sweep](response-deadline.md) | The same | 6 of 30 | 6.4; 18.4 |
| c: 1e4cb65 | The same | 5 of 30 | 6.2; 22.5 |
| c: With the narrower admission limit | The same | 5 of 30 | 5.9; 15.1 |

After group a, I expected the narrower limit to be the fix. Group c did not confirm that, so it stays removed. The generator ignores
`Retry-After`, so a longer one would not help. Not tried: leaving the cell port closed until the restore has ended.

## With the concurrency limit

Five runs of both variants were planned with [that limit](bugs/http/overload-refusals.md), on six or seven cores of a shared machine. Time allowed seven of the ten scenarios, and **six failed**.
No earlier build ran beside them, so they show neither a gain nor a loss. No write was lost.

| Cores | Load average | Join to service, s | With clients that ignore `/readyz` |
| --- | --- | --- | --- |
| 7, shared with other tests | 32-125 | 57.9 | 22.9 |
| The same | 35-47 | 29.5 | Not finished |
| 6 | 47-125 | 15.4 | 9.9 |
| The same | 35-47 | 13.5 | 13.6 |

The first row also had answers after 10 s and lost connections, with a schedule lag p99 of up to 21.7 s in the generator. What remains is that a new request is as likely to be
admitted as one from the outage, which `RetryBacklogTest` models.

## The first node claimed nearly all shards

On eight cores of a busy machine, the scenario took 15.3 and 10.0 s, and at 83c3b02 31.3 and 9.0 s (one run each; the last shared its cores with a build). So that release is no better.
The log of the first run showed a cause beside the backlog: the first node joined without peers, and had claimed 54 of 64 shards when they joined 2 s later.
Their [races](bugs/damage/synchronized-bucket.md) and heap growth had outlasted its 1.2 s per rank.

A node that finds over 32 orphans and no peer that has joined now waits 1 s. Waiting only for the first peer to appear still gave it 27 of 64 shards. In the 4 s after its join, it claims nothing in place of a joining peer. A node grows no heap while a peer restores.
`ColdStartTest` had 64 of 64 claims on the first node without these rules. They delay the restart of a single node with that many shards by 1 s.
With a first version of these rules, the scenario still **failed**: 10.7 and 11.5 s, on the same eight cores.
