# A cold start under load

`DrainScenarios` drains four nodes at once and restarts them under 2,000 requests/s, with 28,000 cells. Every probe cell must
accept a write within 10 s of the last join. The nodes, store and generator share a VM of 8 cores. **It still fails on some VMs.**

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
generator sends only to ready nodes, so the restore itself now runs without load; clients that ignore `/readyz` are untested.

## What is left

The restore takes about 5 s, and the backlog of retries then overloads the cold nodes for up to 5 s more. Not tried: starting
the loads during the warm-up, and a higher limit on loads in flight while no request is served.
