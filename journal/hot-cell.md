# One hot cell

**Decision.** An entry node routes identical queries as one (`QueryCoalescer`). A shard that one cell dominates is neither split nor moved for its load,
and a cell's queue accepts the backlog of a handoff.

## Sharing a query

| Option | Verdict |
| --- | --- |
| Join the request in flight | Wrong: it may have read the cell before a write that the query must see. This is the mutation `share-query-in-flight`, which the fourth seed detects |
| One request in flight, and the others share the next | Not built. It adds half a round trip on average |
| Several in flight, then wait for one | Not built. They share a read barrier and so end together, which degenerates to the row above |
| A fixed window | Not built. A pause of the owner still accumulates one request per window and node |
| **0.5 ms between requests for each one in flight** | Kept. A lone query never waits, a hot one waits about 2.5 ms, and a pause of 300 ms leaves 35 requests per node |

A command, or a query for a cell that is not in a table of 256 recent ones, costs one comparison. Each connection copies a shared result,
so a large one reserves memory for each, and a query that gets none runs by itself.

## Measurements

Three nodes, the store and `wrk` shared eight cores. `wrk` kept 10,000 connections to the two nodes that did not own the cell, in a closed loop that checks only the status.
Each figure is one run.

| Build | Commands | Requests/s | Owner's event loop | Refusals in the 12 s around the owner's drain |
| --- | --- | --- | --- | --- |
| 60a4fa4 | 5% | 67,700 | 68%, with half of the clients after its shard had moved | Not comparable |
| Coalescing | 5% | 89,400 | 33% | 0 |
| Coalescing | 17% | 87,200 | 43% | 3,575 |
| Also the longer queue | 17% | 89,800 | 47% | 0 |

The connections and the shared cores limit these rates: I/O loops took 35 µs per request. **200,000 requests/s were not measured.** At 95% reads they bring the
owner 10,000 commands/s and a few hundred queries per node. The last row brought it 15,000 commands/s, so the owner has the capacity, and the entry nodes need about nine cores in all.
Cold JVMs refused up to 2% of the requests of the first 15-18 s in every run, and 60a4fa4 10%.

## The backlog of a handoff

I expected to pace it at the entry nodes. But that only moves the queue. Queries no longer accumulate, and the target's admission queue already starts requests in slices and
[in turns](fair-sharing.md), so other cells do not wait for the backlog. The refusals came from the cell's queue of 4,096 commands, which is 280 ms at that rate.
That limit now applies only if the first command has waited for 1.5 s. The slowest request of the drain still took 1.2 s.

## Splits and moves

A majority vote finds each shard's busiest cell in constant space. A shard splits by the rate of its other cells. It does not move for load or balance while that cell has 60% of
its node's requests, so two hot cells on one node are still separated. In the runs above, 60a4fa4 moved the shard once, and the new build never.

A [60-node preload](where-time-goes.md) was reported to have moved 783 shards as `overloaded`. No move has that reason, and none had it in that build. The log lines of refusals
have it, under the same key `reason`, so they were most likely counted as moves. Those logs were not available to confirm it. A preload of six nodes moved no shard as `hot_shard`.
