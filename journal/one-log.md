# One log, a standby, and a paced interval

**Decision.** Sixty nodes share one log. A batch that is late also goes to a standby log that every lease already names. The
interval between segments follows the load and the store's measured latencies. Segments are not compressed.

## Problem

Two logs at 2 ms cost 0.063 store writes per acknowledged write, against a target of 0.045. Latency depends on the interval of one
log and cost on the sum over all, so the second log bought nothing. At 600 nodes the logs could make 2,000 PUTs a second, which
with their deletes exceeds the store's limit of 3,500; now they make at most 1,000.

## Roofline

At 15,000 writes/s the budget is 675 store writes a second. In a deploy of 60 nodes, leases took 62, roll-ups 20, checkpoints and
handoffs 75, and listings and probes 6. That leaves about 500, one segment every 2 ms, for a commit p50 / p99 / p99.9 of
39 / 66 / 76 ms. A write also makes four round trips: client, owner, writer and store.

## The writer's load

The first version (fbd133ed) let each node send a batch every 2.4 ms. The writer's own round trips rose from 2.5 to 6.5-7 ms, and
half of the slowest 0.1% of writes had their largest excess between the writer and the store. Either its 18,000 messages or its 56 MB
a second could be the cause, since these VMs reach the network through a tunnel in user space.

An experimental build changed its settings every 10 s in one run of 60 VMs, three times each. The figures are medians, over 24
seconds, of each second's write p50 / p99 in ms. The machines were very noisy: steal reached 25%, and the network probe's p99 112 ms.

| Time between one node's batches | Plain segments | Each slot's new batches deflated once | Writer's event loop, plain and deflated |
| --- | --- | --- | --- |
| 2.4 ms | 69 / 138 | 67 / 138 | 56%, 59% busy |
| 4.1 ms | 65 / 133 | 61 / 107 | 51%, 59% |
| 6.5 ms | 62 / 103 | 65 / 133 | 48%, 55% |

Waiting longer for a batch made writes faster, so a writer now gets at most 12,500 calls a second: 4.7 ms at 60 nodes, and still
1 ms in a small fleet. On a quiet network that costs about 1 ms, by calculation. Compression showed no consistent gain, costs the
writer CPU time, and needs a new stored format. That build could not read its segments back, and was not committed.

Two smaller changes were in all six variants, and were not measured alone. Each slot's new batches are encoded once instead of about
twenty times. And late timers no longer lower the segment rate: the first version made only 384 segments a second, for 0.037 writes
per write.

## Hedging

Before, a client probed a writer after 60 ms and, after 30 ms of silence, repeated its batches in its own log. That is 60 logs at
25 ms, with a p99 of 150 ms, until each lease named a new writer. Five thresholds governed it.

Now a batch that exceeds the mean commit latency by four mean deviations goes to the standby too, as do all later ones until the
writer answers. All clients choose the same standby, so it is as fast as the log that it replaces. No probe is needed, because a
slow store only doubles the PUTs of one log.

| Observation on 60 VMs, with five deviations | Result |
| --- | --- |
| Batches repeated | About 3.5 per node and second, or 1.4% |
| Steady state with a noisy writer | The standby committed 84% of the slowest 0.1% of writes, after a mean wait of 77 ms |

Hedging bounds a writer's stall, but cannot hide noise of 10-50 ms: a repeated batch still needs 45 ms. A receipt for each batch
would detect a stall sooner, but doubles the writer's messages, which the table above rules out.

A sudden cut of the store's limit from 3,500 to 500 writes a second is handled badly. For about 15 s, deletes and retries starved the
writer, clients went on to their own logs, and write p99 was 2.4 s, without an error. Half a minute later it was 146 ms, during a deploy.

## Mirrored logs

Hedging starts late, so the next design sent every batch to two writers at once, each with half of the PUT rate. That should hide one
writer's noise at the same cost. A prototype switched between the designs every 10 s, and the first 2 s of each window are excluded.
518c80b is the finished form, which was not timed, and 7a548e5 removes it. Figures are write p50 / p99 / p99.9 in ms, at 30,000 requests/s.

| Run | Steal of nodes | One log | Mirrored | Pairs of windows in which its p99 is lower |
| --- | --- | --- | --- | --- |
| 20 VMs, steady | 1-44% | 79 / 176 / 259 | 78 / 173 / 258 | 7 of 10 |
| 60 VMs, a deploy of `rumbold` | 2-47% | 64 / 174 / 1,230 | 64 / 142 / 293 | 13 of 21 |
| The same, without the two generators that had 22-25% steal | | 62 / 116 / 167 | 62 / 109 / 150 | 12 of 21 |

The second row looks like a large gain, but its 1,230 is a generator's stall that fell into one window. The third row was selected after
seeing that. Its ratio of p99.9 per pair is 0.99, with a 95% interval of 0.86-1.14. So a small gain is possible and none is shown, while
uploads rose by 19-24%, and twice as many nodes would have a writer's slow takeover. The wrong guess was that the writer dominates the
noise: a write also crosses a generator, an entry node, an owner and the store's machine. That deploy took 438 s, with no refusal and
1.43 moves per cell, since 16 nodes were flagged as slow.

## The interval

`SegmentPacer` replays the last 1,024 PUT latencies at each of nine intervals, which needs no model of their distribution and sees
their correlation. It minimizes the predicted latency plus a price for the PUT rate. A price that is proportional to the load would
put `tenth` at 9 ms and add about 10 ms to its median, so the price follows the square root of the load.
[Performance](release-figures.md#cost-against-latency) has the result.

## Considered and not built

| Idea | Reason |
| --- | --- |
| Omit a record from segments once they can no longer improve its tail | About 30% fewer bytes by calculation, and bytes were not the limit |
| Send each conditional write of a handoff or takeover three times | The copy that takes effect first is not the one that answers first, so the mean falls only from 85 to about 72 ms |
| Log the reference to a large change beside its upload | A delayed upload would block every later record of the node. No such change occurs in the measured traffic |
| Fewer rewrites by checkpoints (14 MB/s); fewer lease renewals | Bytes are not billed, and the budget holds without either |
