# The commit path

**Decision.** Owners send their records to a few shared logs. A log starts a PUT every 2 ms, and each segment repeats all
unconfirmed records, so the fastest PUT commits.

**Since replaced in part.** `5d924d0` changed the number of logs, and hedges a late batch to a standby log instead of probing its writer.

## Problem

A write must be in a bucket that takes 20-150 ms, and the fleet may spend 0.07 PUTs on it. One plain PUT has a p50 / p99 of
85 / 149 ms; the target is 60 / 110.

## Roofline

If a PUT starts every T ms and each holds all unconfirmed records, a record waits for the fastest of the PUTs after it. With
independent uniform latency its median is about `20 + sqrt(180 T) + T/2` ms: 40 ms at T = 2, 49 ms at 4 and 67 ms at 10. The
floor is 20 ms. At 15,000 writes/s the budget is 1,050 PUT/s, of which leases, roll-ups, checkpoints and deletes need about
190. The other 860 buy one log at 1.2 ms, two at 2.3 ms or three at 3.5 ms. Each record is written about latency / T times, so
2.3 MB/s of records become 25-45 MB/s. A write also crosses the network four times: client, owner, log writer and store.

## Designs

Two nodes at 500 requests/s each on one VM of 4-8 cores, 45 s per run, three runs per cell of the table, each on its own VM.
Write p50 / p99 in ms, as ranges. PUT/s and MB/s are for both nodes under uniform latency.

| Design | Commit | Uniform | Lognormal | Correlated | PUT/s | MB/s |
| --- | --- | --- | --- | --- | --- | --- |
| Log per node, one PUT in flight | eeef7e0 | 143-151 / 269-294 | 88-91 / 215-244 | 112-118 / 279-283 | 25 | 0.4 |
| Log per node, 25 ms, confirmed in order | 6b963a6 | 116-119 / 172-173 | 69-71 / 199-221 | 108-110 / 170-173 | 84 | see below |
| Log per node, 25 ms, overlapping | 92455bf | 84-87 / 152-156 | 63-65 / 111-121 | 97-104 / 171-172 | 84 | 0.6 |
| Shared log, 25 ms | b30fb65 | 87-91 / 153-163 | 63-70 / 111-143 | 115-118 / 171-179 | 44 | 0.6 |
| Shared log, 10 ms | b30fb65 | 65-67 / 120-129 | 51-54 / 80-86 | 77-96 / 155-162 | 100 | 0.9 |
| Shared log, 4 ms | b30fb65 | 50-53 / 90-96 | 43-45 / 65-70 | 91-113 / 153-155 | 213 | 1.4 |
| Shared log, 2 ms | b30fb65 | 46-48 / 83-93 | 40-42 / 61-63 | 82-103 / 152-160 | 306 | 1.8 |

The in-order variant kept the overlapping bytes and only confirmed in order, so its bytes say nothing. At 500 writes/s a 2 ms
log often has nothing new to write, which is why it gains so little here. Correlated medians vary with each run's few slow
periods.

Scaled to 60 nodes at $0.005 per 1,000 PUTs, the first row costs $320 a day and the next two $1,090 ($1,143 measured with
reads). Shared logs measured $383 with three logs at 4 ms.

Overlap gains almost nothing when latency is correlated, as expected. It loses nothing either, and the short interval alone
takes 18 ms off the p99. Shared logs are best or equal in every column, so the other designs were removed. The own log remains
as the fallback.

## How many logs

`rumbold` on 60 VMs of 4 cores, during the restart of 12 nodes, one run each:

| Logs | Write p50 / p99 / p99.9, ms | Generator steal |
| --- | --- | --- |
| Three at 4 ms | 69 / 123 / 221 | 19% |
| Two at 2 ms, with a minor collection every 2 s | 57-59 / 103-113 / 197-287 on five generators, 65 / 142 / 211 on the sixth | 0-7%; 22% |

The two runs differ in steal and in a collector flag too, so only about 8 ms of the median, the computed gain, is credited to
the logs. One log would put 15,000 messages/s on one event loop and was not tried. Below half of a log's capacity the interval
grows with the inverse square root of the load, up to four times, because a PUT's cost is then shared by few writes.

## A stalled writer

A third or half of all writes pass through each writer. The first rule was to probe it after 100 ms and leave it if it was
silent for 70 ms. On machines short of CPU, clients left healthy writers about once a second, and each change cost a lease write
and kept a further log busy. Now a probe goes out after 60 ms, 30 ms of silence only repeats the pending records in the own log,
and three such probes replace the writer. This was not measured by itself. A plain timeout was rejected without a trial: it
cannot tell a failed writer from a slow store, and a slow store would send all 60 nodes to their own logs.

## Sealing needs no second listing

Every segment names the confirmed slots that cover the log. A slot below the last data slot that lands after the sealing holds
only batches that are also in that last slot or in its cover, so the sealer reads just those. This saves a round trip, and makes
a missing confirmed segment detectable. `spec/` checks it.
