# A local store that stays out of the latency tail

**Decision.** The store keeps bodies off the heap, injects latency with timers and runs ZGC, so that it stays out of the measured
tail.

The benchmark's figure is a p99.9, so any pause of the store would be reported as the fleet's. The store must hold
10,000 requests/s and 10 GB while adding only the latency that it was told to add.

## Design

- **Bodies in pooled direct buffers.** Heap arrays would make the collector copy hundreds of MB of survivors per
  second; that variant was not built. A body is copied once from the socket buffer into blocks of at most 256 KiB, and
  its MD5 is computed as it arrives, so a large PUT never occupies an event loop for long. A GET sends slices of those
  blocks.
- **Latency as two timers on the connection's event loop**, one for the effect and one for the response. No thread waits.
- **Correlated latency as Brownian motion reflected at both ends of the range.** Its stationary distribution is uniform,
  so a comparison with `uniform` changes only the correlation.
- **One file per object, named by the key's SHA-256**, written by sync, rename and directory sync. An append-only log
  would need fewer syncs but also compaction, and the disk mode serves development only. After a SIGKILL under 32
  writers (5,200 PUTs in 3 s), each key held its last acknowledged body or the one in flight. Power loss was not tested.

## Measurements

The load is that of `docs/local-store.md`, from an uncommitted driver with 120 instances of the node's S3 client in one
JVM; it compares every GET with the bytes written. Other jobs loaded the 32-core machine throughout, so the rows are not
a controlled comparison. The ideal p99 is 149 ms.

| Run | Load average | p99 of the first 100,000 requests | p99 of later windows | Longest pause | Failed |
| --- | --- | --- | --- | --- | --- |
| G1, 8 event loops | 12 | 519 ms | 151-153 ms | 62 ms (4 pauses) | 0 |
| ZGC, 8 event loops | 20 | 176 ms | 166-174 ms | | 0 |
| The same under the profiler, 300,000 requests | 38 | 1,051 ms | 279-289 ms | | 0 |
| ZGC, 16 event loops, hash lookups | 45 | 8,841 ms | 160-3,701 ms | | 15,773 |
| The same after the client fix below | 41 | 358 ms | 151-155 ms | 0.9 ms | 0 |

- Wrong guess: that off-heap bodies make the collector irrelevant. G1 still paused for up to 62 ms, probably to copy the
  metadata and buffer objects, which all survive. Hence ZGC for measurements.
- The profile had MD5 at 31% of Java samples, which S3's ETag requires, and skip list lookups at about 20%. Point
  lookups now use a hash map, and only listings read the skip list. That change and the 16 event loops were not
  measured separately.
- In the failed run, the cold driver and store fell behind, open-loop arrivals kept opening connections, and both
  processes reached the limit of 20,000 file descriptors. The client then logged a stack trace per request, because it
  closed a channel that was never registered. That is fixed, but it was an effect and not the cause, so a cold start at
  full rate on a saturated machine can fail this way again.
- That run could not show which process was late, so the statistics gained `lateResponseCount`. In the last run, 0.4%
  of responses were more than 10 ms late, and the store used about 3 cores, a third of that in the kernel.
