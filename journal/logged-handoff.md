# A handoff in one commit

**Decision.** The source names its successor in the ownership record while it still serves. A record in its log then decides the handoff, and the
ownership record follows in the background. A claim runs requests beside the write of its mark.

## Problem

A frozen shard waited for the ownership record and then its mark: two single requests, which no overlap shortens. With
[paired commits](paired-commits.md) alone, a simulated deploy of six nodes had a write p99.9 of 207 ms against 93 when steady. On real processes the handoff
was the largest stage of 88% of the slowest 0.1%.

## Options

| Option | Pause | Verdict |
| --- | --- | --- |
| The record, then its mark | 190 ms on average | Remains for format 1, releases, and over 4 MiB of changes |
| Serve after the record, and hold responses until the mark | 85 ms, and a response waits for the rest | Built for claims, which have no log to decide them. Not for handoffs, where the next row is better and an unfinalized source is the previous release |
| **The source's log decides** | One commit: 50 ms | Chosen |
| The same, and the target runs commands before that commit | None | Not built. It needs a way to void the target's state, and a claim must skip its generation. I estimate 3-4 ms at `tenth`'s p99.9 |
| The target's log decides | None | A claim of a dead source would have to fence a live target |
| No prepared record | One commit, and two PUTs fewer | The target would own a generation that no conditional write has named. The sweep would also delete a crashed target's records |

## Details

- The target serves only after the commit, so an undecided handoff leaves no trace, and generations still grow by one.
- Three nodes may write the final record: the source, the target after 1 s, and a claimer. A claim normally merges and spills changes, under the
  previous generation, whose unreferenced layers the running target deletes. So a claim that finds a transfer writes exactly the source's record.
- The version mark counts preparations. Otherwise a put-back could hide the successor from the sweep.
- A cancelled handoff clears the successor with one more write, or that node could never retire.
- A move stops counting against the drain's limit once the target serves. The lease retires only after the records are stored.

## Measurements

| Deploy | Write p50 / p99 / p99.9 | Slowest |
| --- | --- | --- |
| Simulated, six nodes: the previous handoff | 53 / 82 / 207 | 326 |
| The same, logged | 53 / 82 / 93 | 147 |
| `tenth` on 32 cores, three runs at 9cc34c21 | 53-54 / 81-83 / 95-97 | 141-150 |

In those runs 0.15% of requests met a handoff, and took 77-81 ms at p50. The handoff was still the largest stage of half of the slowest 0.1%. A move
costs four PUTs instead of two. The gain of the claim's overlap was not measured by itself.

A cold start at first finished with no cell loaded: the claimed shard counts as busy until its mark, and prefetching skipped busy shards.

## Independent check

A second engineer read the source's, the target's and the claim's steps, with their effect on backups, history, subscriptions, deferred replies and tasks, and found no
defect. The check then drained one of two nodes 320 times in virtual time, with a fault 0-190 ms after one shard's preparation was stored:

- a crash of the source, the target or both, and of both with the newest segments deleted;
- a delay of 4 s in either node's store requests;
- a partition between the two, also with the source's writes delayed.

Both nodes took commands and queries for one cell of that shard, and `BucketReader` read it meanwhile. Among 67,000 acknowledged writes, no version was given twice or lost without a
report of damage. No query, and none of 4,000 reads of the bucket, missed an earlier write. These runs had no tasks, subscriptions, history or paged cells.

The first attempts counted the delay from the drain's start, and only 4 of 31 offsets, then none of 20, met a prepared record. They passed too, and proved little.

### On real processes

Another model then recorded clients' requests to 4 or 5 nodes of a finalized fleet, behind a proxy that parsed every segment and mark. It counted a write as durable only once
both covered it, and checked each response against the cell's final order, real time, idempotency and ownership. A fault waited for one of 15 protocol steps, held, dropped or delayed that step's
requests, and killed, paused or disconnected a participant. The steps were segments, marks, barrier GETs, and those of a handoff, a recovery and a prepared claim.

| Commit | Faults | Requests | Acknowledged writes | Result |
| --- | --- | --- | --- | --- |
| ca2df5bf, two runs | 31 at steps | 31,841 | 9,925 | No violation |
| 3908be45 | 6 at steps, and 37 others, with wrong clocks, deploys and overload | 76,713 | 26,856 | No violation |
| 3908be45, two runs | 19 at steps, and 16 deleted segments | 75,709 | 19,144 | No violation |
| ca2df5bf, two runs; 3908be45, one | At steps, and 20 deleted segments | | | [`data_corrupt`](damaged-segments.md#independent-check) after 4 deletions, so their cells could not be checked |
| A build that acknowledges before the mark, and serves before a transfer's commit | 5 at steps | 6,766 | 1,903 | 507 early acknowledgements and 5 early answers were reported |

The five runs without a violation had 587 committed transfers. Each had its preparation, and the later record named its successor. No target answered before that commit, and no source answered a request
that began after it.

In one of the runs with `data_corrupt`, a fenced node whose monotonic clock had stopped during a pause answered one `/readyz` with 200, 2.2 s after its fence. A [later check](release-check.md#findings) found the cause.
