# Subscriptions

## Problem

A live cart or calendar had to be polled: in a trial shop, 200 idle carts cost 582 queries a second, each with an ownership check. A push channel
must reveal only durable state, survive the move or failure of the cell's owner, and delay no drain.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| What the owner sends | An invalidation, after which each entry node queries; or the result | The result. Invalidations would reuse the safety of an ordinary read, but cost one evaluation per entry node and a read barrier, about 35 ms. Committed state is safe to reveal without an ownership check, so a push takes about 2 ms. This was reasoned, not measured |
| How a query is registered | A flag on the routed read, in the same task; or a separate message with the read's version | The separate message. The owner evaluates if its version differs, so the read path needed no change, and identical reads can still be coalesced |
| Who skips unchanged results | The owner; or the entry node | The entry node. An entry node also learns results from the reads of new subscribers. If the owner saw A at version 9, the entry node B at 12, and the owner A again at 13, the owner's skip would leave the subscribers at B for ever |
| Bookkeeping of messages | Ignore those commits; or evaluate after every commit | Every commit. A list of harmless commands would be wrong as soon as one of them runs a handler, and evaluations are limited to ten a second anyway |
| A lost poll response | Acknowledge and repeat updates; or abandon the session | Abandon it, and read every query again. One recovery path then serves lost messages, handoffs, failovers and errors of the query |
| The interval of confirmations | 2 s; or 1 s | 1 s. Staleness counts from the sending of a poll, so it reaches two intervals in a healthy fleet. With 2 s, a failover that takes 4 s would have come close to the limit of 9 s |
| The body's framing | Chunks; or the end of the connection | The end of the connection. One encoded buffer then serves every subscriber and HTTP/1.0 proxies, and a client discards an incomplete event anyway |
| `Accept` with both JSON and events | Subscribe; or query | Query. Generated clients list every type of the OpenAPI document. For the same reason the stream has the result's schema there, so that generated types do not become unions |
| When a stopping node ends its streams | Over a fixed 10 s; within its shutdown delay; or at a rate | At 500 a second for each other node, which extends the default delay up to 10 s. The first version used the second half of the delay; see "Reconnections in a deploy" |

## What went wrong

- **Two deadlines in sequence.** The simulator's first 80 seeds had two in which a new subscriber got neither an event nor an error for 10 s. It had
  joined a group whose polls were healthy, waited for a read that had already started, and then for its own, each up to 7.5 s. The first wait now counts toward
  the second read's deadline. After that, 320 seeds passed.
- **Mutations hidden by later writes.** Missing a write around a registration was found only at the 63rd seed, because the next write to a busy cell
  repairs it. With writes aimed at idle cells as their subscriptions start, it is found at the 10th.
- **Fan-out held the event loop.** See below.
- **Two new memory shares** kept a node with the smallest heap, 128 MiB, from starting. They now exclude the first 56 MiB of working memory.
- **Six connections.** The first browser test had two tabs and one surviving node. They needed eight streams, and the page stayed at "Connecting". That matches Chromium's limit of six for each host, and the test passed once it needed no more.

## Measurements

Three nodes, the store and the generator shared 8 cores. The store had 20-150 ms of latency, and the load was 2,500 requests/s, half of them commands. Each figure is
one run, in ms. "To event" is, for each event, the time since the acknowledgement of the oldest write that is new in it, including any reconnection.
All events passed the checks of content, order and the bound of 10 s.

| Streams | Step | Write p50 / p99 | To event p50 / p99 |
| --- | --- | --- | --- |
| 10,000, half on a cell with 500 writes/s; each result written at once | Steady | 100 / 233 | 101 / 159 |
| | Deploy | 264 / 1,334 | 90 / 499 |
| The same; writes in slices of 0.25 ms | Steady | 54 / 88 | 111 / 149 |
| | Deploy | 65 / 516 | 139 / 823 |
| 6,000 on about 2,700 cells; slices | Steady | 59 / 101 | 2 / 94 |
| | Deploy | 70 / 569 | 6 / 879 |
| | SIGKILL of a node | 72 / 2,566 | 6 / 730 |
| | SIGSTOP of a node for 12 s | 60 / 11,960 | 4 / 12,632 |
| 2,000, at only 1,000 requests/s; slices | Deploy | 64 / 126 | 2 / 84 |

The first two runs differ also in a few other commits and in steal, 5.6% against 0.1%. In the first, the slowest writes had spent 85 ms more than the median in
the forward and 44 ms more on the way to the log: one result meant 1,700 socket writes in a row, on the one loop that also runs the protocol. With slices, events
give way to commands when CPU time is short, and a stream that falls behind skips results.

The steady p99 is the limit of one evaluation in 100 ms. **At 2,500 requests/s, the deploy misses the target of 200 ms;** the lighter run, with 1,555 events and no refusal, meets it. Each of the three stops moved a third to three quarters of all streams within
a second, to nodes that were short of CPU time and refused some commands too. In the run with 6,000 streams, a reconnection took 334 ms at the median and 1.9 s at p90, and 2.1 s at the median
for the 11% that first got a 429. A fleet in which a stop moves a sixtieth of the streams has not been measured. In the pause, only streams on the paused node itself ended.

## Reconnections in a deploy

A later run with 6,000 streams had a deploy p99 of 231 ms. Of its 65 events that took over 150 ms, 44 were the first of a reconnection. Each stop ended all
its streams within one second, up to 4,600 of them, and half of those went to a JVM that had been ready for one second. Their first reads took 700 ms at the median
at the worst moment, against 50-100 ms at the first stop. Before that, each client had waited for `retry`, 60 ms at the median.

Now a stop ends its streams at a rate that depends on the number of peers, and tells their clients to reconnect after 1 ms. That alone gave 98 ms in one run.
The warm-up also opens streams now. With both, in three alternating runs on 8 cores each:

| Deploy, in ms unless stated | Before | After |
| --- | --- | --- |
| 6,000 streams: to event, p99 | 284, 420, 480 | 97, 99, 92 |
| Write p99 | 221, 215, 279 | 167, 189, 158 |
| Duration, s | 27.1-28.1 | 27.3-28.4 |
| 10,000 streams, half on a hot cell: to event, p99 | 1,312, 867, 1,127 | 546, 703, 458 |
| Write p99 | 922, 535, 587 | 236, 200, 138 |
| Refused requests | 3,963, 1,279, 2,540 | 21, 0, 0 |
| Duration, s | 30.2-31.4 | 34.3-34.8 |
| No streams: write p99 | 112, 111, 114 | 123, 108, 109 |

The warm-up's own gain was not measured; it [costs a start nothing measurable](deploy-duration.md#event-streams-in-the-warm-up). Without streams, the deploy's write p99.9 was 178, 141 and 144 ms before, and 183, 154 and 153 ms after.

**With a hot cell, the deploy still misses the target.** In a further run on a busier machine, p99 was 1,004 ms. Each event was about 100 ms old when it was
written, but one pass over a node's 3,000 subscribers took up to 1.4 s: a loop that is short of CPU time gives its slices of 0.25 ms too small a share.
Commit c018c95f made a slice half as long as the wait for it, up to 4 ms. One run of each, which also differ in unrelated commits:

| Slice | To event, p50 / p99 | Write p50 / p99 | Deploy, s |
| --- | --- | --- | --- |
| 0.25 ms | 157 / 1,004 | 76 / 218 | 34.5 |
| Half of the wait | 145 / 291 | 112 / 259 | 37.9 |

That missed the target too, and slowed every command, so the next commit removed it. Ratios in between, and nodes with cores of their own, were not tried.

One node with a heap of 2 GiB held 15,000 streams, and sent 75,000 events a second with a p99 of 140-145 ms and about 1.8 cores. A limit of 20,000 file descriptors
allows a node only 10,400 streams, so all these runs used a build with smaller reserves of descriptors. The product's reserves are unchanged.

## Independent check

A model that had not written this code read it, and held 40 streams on real nodes through splits and joins, a deletion and recreation, a restore, an eviction, an alarm,
the kill, pause and drain of an owner, and a pause of the store. After each, every stream had the last write and increasing ids. None had ended at the end of the run, and
none showed a write while the store was paused. A query that takes 700 ms, longer than a confirmation waits, also delivered its last result.

The Java, TypeScript and Python clients followed one query through nginx, and got all ten results in order through a deploy, a rotation of the signing key,
a token's expiry, a kill and a pause. The slowest needed 40 s to leave the paused node.

`spec/subscriptions.pml` models the confirmations. It found no fault, and each of its nine variants fails.

What broke: [stalled readers held kernel memory](bugs/http/stream-socket-buffers.md), the burst of reconnections above, and the manual's `EventSource` example, which
stopped for good after a proxy's 502.

## Open

- A subscriber of a paused entry node waits until that resumes, or for its client's silence timeout of 20 s or more.
