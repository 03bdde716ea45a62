# Commits on a throttled store

**Decision.** When the store throttles, the fleet stays on one log and gives it most of the writes. Background work becomes rarer, and deletes get a
share of what still succeeds.

## Problem

Marks bypassed the rate limit, late batches spread to further logs, and four of five requests were throttled. Paired commits put marks under the limit,
but need twice as many PUTs for the same latency.

## Steps

`simulator/scale --phases throttle,throttle`, one seed. The figures are write p50 / p99 in ms, in the first and the second 30-35 s after the limit dropped.
The small fleet first ran unthrottled, apart from the first row, so it also has a backlog of segments to delete.

| Change, each added to the previous | 60 nodes, 500 writes/s | 9 nodes, 45 writes and 8 reads/s |
| --- | --- | --- |
| Paired commits, with marks under the rate limit | 87 / 315; 105 / 282 | 319 / 2,573; 250 / 1,065 |
| The rate falls by the throttled share, not by a quarter | 107 / 977; 108 / 323 | 2,040 / 6,707; 1,363 / 4,655 |
| Checkpoints, roll-ups and sweeps are rarer; no second log for 2.8 s; barriers are retried, not refused | 83 / 169; 92 / 160 | 1,797 / 7,223; 649 / 7,103 |
| Deletes get 0.6 keys per successful PUT, and a throttled batch returns to the queue | Not recorded; 90 / 147 | 220 / 1,070; 202 / 754 |

A simulated deploy of the 60 nodes then had 95 / 196 / 307 ms, and no error.

**Wrong guesses.** I expected the first step to help by itself, since a writer that sends many requests would yield little. It did not: all shards'
checkpoints came due together and took the whole limit. It was not measured again without that step. And the small fleet's collapse looked like
a shortage of reads. In fact deletes took 20-35 of its 45 writes. Their pace followed the keys that arrived, which still reflected the earlier rate,
and eight batches of 25 keys were repeated until they passed.

## Cost

Nothing changes without throttling. With it, a takeover reads up to four times as many records, and a stalled writer that still answers heartbeats delays
commits for 2.8 s. A backlog of deletes is still erased within three minutes unless the deletes themselves are throttled. Then erasure is late, because
commits come first.
