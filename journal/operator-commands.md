# Operator commands: where each gets its facts

**Decision.** Commands that act on a running fleet ask one node, and commands that diagnose its data read only the bucket.

**Since replaced in part.** The gate now [compares versions by method](version-comparison.md), instead of `rollout` comparing
error rates.

`status`, `rollout` and the dashboard ask one node, which asks its peers. `inspect` and `doctor` read only the bucket, because they
are needed most when no node runs.

## Reading a bucket that is changing

A cell's state is its ownership record plus its owner's log. The first reader read the record, then the lease, then the record
again, and started over if it had changed. That reads an owner's whole log once per shard, about 16 times.

Only the order matters. A record that is read after the lease covers everything that the lease has dropped, and a record with a new
owner includes all changes of the previous one. So a scan reads each owner's log once and then all its records. It reads the log's
slots before the lease's roll-ups, since a slot may be truncated in between. A running fleet deletes replaced layers, so an object
counts as damaged only after four reads, each from a fresh record or lease. `doctor` reported no damage in a scan of 2.0 GiB during a
bulk load.

## Judging a new version

| Option | Outcome |
| --- | --- |
| Count errors at the entry node, which `/metrics` already did | Not built: every node forwards to the faulty one, so none stands out, and one faulty node in 600 adds 0.17% |
| Check only the node that has just restarted | Not built: it owns nothing until the next node drains |
| Count at the owner, and check all new nodes after each restart | Chosen. A version whose command always throws is stopped before the third of three nodes |

The version check first came before the readiness check. That stopped a correct rollout once, because a starting node reports no
version until its first lease is written.

## A dashboard whose server restarts

Leases hold no admin URL, and a peer's address need not be reachable from a browser. A fallback URL in the page's query string
would let a link send the token anywhere. So the operator lists origins with `--dashboard-origins`, and the same list defines
`connect-src` and CORS. In a deploy of six nodes under load, the page switched nodes twice and was live in every one-second sample.

## Times

Single runs on a shared, busy machine, JVM start included, with 20-150 ms of store latency.

| Command | 42,000 cells, 0.4 GB | 400,000 cells, about 4 GB |
| --- | --- | --- |
| `inspect` of one cell, crashed fleet | 2.2 s (a cell of 17 MiB) | 3.4 s |
| `inspect` listing, crashed fleet | 6.0 s, 952 GETs, `-Xmx384m` | 28 s, 7,129 GETs, `-Xmx768m` |
| `doctor`, fleet under load | 14 s | 35 s (237,000 cells loaded so far) |

| Command | 6 real nodes | A stub of 600 nodes (1.75 MB per fleet view) |
| --- | --- | --- |
| `status` | 2.3 s | 1.6 s |
| `rollout` | 63 s at 1,500 requests/s, with no refusal | 41 s for 100 instant restarts, 30 at once |
| Dashboard, first render | Not measured | 0.3 s |

`rollout` starts at most one restart per poll, so that the gate can see the previous drain. That limits it to under three nodes a
second.
