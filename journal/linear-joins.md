# Starts and crashes of 600 nodes

**Decision.** The proven peer with the lowest id reads each lease and lists the shards for all joining nodes. Claims send routes instead of
statuses. One node seals a failed writer's log, outside the rate limit. All figures here are simulated, one run each, by
`simulator/scale --nodes 600 --shard-depth 13 --quiet-seconds 1`.

| 600 nodes | Before | After | Target |
| --- | --- | --- | --- |
| All start within 5 s: ready; lease GETs | 41 s; 179,000 | 15.3 s; about 20,000 | |
| All crash, and restart 3-8 s later: served | Nothing recovered after 63 s | 19.9 s | 20 s |
| A third crashes: served | 10.8 s | 3.3 s | 3 s |

The earlier start split its shards afterwards, and the later one claimed 8,192 released shards before it was ready.

## What was quadratic

| Term | Change | Its gain |
| --- | --- | --- |
| Each pair of unproven nodes read the other's lease | The directory reads a lease once, and vouches | A start of 200: 14,100 lease GETs, then 4,600 |
| Each joining node listed all shards, and a listing counts as a write | The directory lists them | A start of 200: 1,800 listings, then 55 |
| A claim sent the whole status to every peer | Only its route, batched by 0.4 ms per peer | A third of 200: 39 statuses per node and second, then 7; 103 KB/s, then 33 |
| Each client of a failed writer read its log, because the writer's fencer was not yet known | They ask the writer's monitor in the ring | A third of 200: 11.5 s, then 1.8 s, with the next row. The second run had fewer records |
| A claim read its version mark twice | It reuses the first read | A restart of 134: 2.4 reads of marks per claim, then 1.2 |
| The first nodes polled every dead lease five times a second, and read records before their owners were recovered | At most 16 polls at once; records wait for nine tenths of the recoveries | A restart of 134: 21,700 record reads, then 10,300 |
| Each scan ranked every orphan, and searched all statuses for each owner's recovery failure | A rank is kept while the peers before this node remain; failures are indexed | CPU time only; not measured alone |

`ScaleRunTest` compares these costs per node at 16 and 64 nodes. Without the directory, the lease reads of a start grow from 19 to 70 per node, and it allows 1.6 times.

## What failed at 600 after it had worked at 200 and 300

1. The directory's reads had the low priority of all discovery, so the throttle slowed them. A query that brought nothing new made its node
   read twice as many leases itself. Only 25 nodes had joined after 60 s. Reads for other nodes now bypass the rate limit, and an answer
   says whether the directory is still reading.
2. The lookup for a proof waited behind the directory's 1,200 reads, and the proof timed out, with the same effect. Those reads now leave a
   quarter of the slots free.
3. The rate limit starts from a node's recent rate, so the node that sealed a shared log got four requests a second, while hundreds of
   recoveries waited for it. That work has its own priority now.

4. Each fenced lease was polled five times a second during its recovery. Polling it every 2 s reduced the restart from 20.7 to 19.9 s, which
   one run each cannot tell from chance, and the lease GETs from 50,000 to 42,500.

Causes 2 and 3 come from the code and the counters, and were fixed together. A fleet of 300 on half of the store's limits showed neither.

## The limit

A restart needs about 58,000 writes: 17,000 for the probes of the bucket and the races between peers, 16,000 for claims and their marks,
and the rest for leases, seals and logs. At 3,500 a second that is 16 s after the first start, or 19 s after the crash. A third needs 5,500
writes for its claims and 2,000 for its recoveries, beside about 2,000 a second of the running fleet. So it misses its target at the throttle: all 200 leases
were fenced after 0.3 s, nine tenths were recovered after 1.3 s, and 4,200 writes were throttled. Claims without a mark would save 2,700.

## Later runs

With [extended leases](store-budget.md), keyed commands and 10-20 s of traffic before the crash:

| Simulated | Runs | Target |
| --- | --- | --- |
| A third of 600 crashes: all shards claimed; the slowest write | 3.0 s and 3.2 s; 3.0 s and 3.1 s | 3 s |
| All 600 restart | 18.7 s and **24.1 s**. A third was stopped unfinished, on earlier code | 20 s |
| 1,000 start | 25.7 s. Before, 30% of the shards were claimed after 30 s | |

The crash is still bound by the throttle. In the slow restart, the reads of marks suggest that the shared logs were sealed about 100 times instead of 6, probably by nodes that did not know the writer's fencer yet,
and the reads were throttled for 8 s. A node now looks that fencer up, and waits for it while reads are throttled. With three retries that saved only a tenth of the logs'
reads, so it has twenty; that was not measured by itself. At 1,000 nodes the directory's listing outlasted a query, and the nodes listed 31,000 pages themselves. They now
ask up to four times, which left 300. The delay of the claim ranks now runs on a clock that slows with the orphans' number, because the last orphans could be read by every node with a request.

None of these runs has CPU time or bandwidth, and [real machines](six-hundred-nodes.md) were far slower.

## Independent check

A model that had not written the directory or the route changes tried to break them.

| Tried | Outcome |
| --- | --- |
| The fault simulator never had enough nodes for a directory. One seed in five now has one from two to four nodes on | 660 such seeds passed, with crashes, fences, partitions and a copied bucket |
| A directory on each of two synchronized buckets | No node was vouched for across them. The test fails if a directory vouches for all members |
| Every route change is reported lost and arrives up to 20 s late, through three crashes | Every cell was served, and no node fenced |
| The directory crashes at a joining node's first query | The node joins |
| Ten processes of 60a4fa4 and four new ones, with an old directory that is then killed | All joined, and no command failed or was lost |
| The directory's reads of leases hang | [Broke](bugs/ownership/stalled-directory.md), and is fixed |

By reading only: a fenced node is no member, so nobody vouches for it, and a lease from a peer never replaces a known one.

## The vote on the `Date`

`WallClockVote` kept the 128 latest samples. Nodes that start together or share a slow network answer together, so a wrong third could fill
them. It now keeps the peers with the lowest ids, which are random. At 600 nodes a sample is then up to 150 s old instead of 32 s; a node that
finds itself an outlier refreshes all of them.
