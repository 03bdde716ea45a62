# Dividing a request's time into stages

**Decision.** The entry node, the owner and the log's writer each measure durations on their own clock and return them with their
response. A hop is a round trip minus the time that the other side reports. The entry node exports every request's stages as
histograms, and returns those of a slow request in `Server-Timing`, from which `bench` attributes its tail.

## Problem

A deploy had a write p99.9 of 99 ms on one quiet machine and 203 ms on 60 noisy ones. The report named the tail's entry nodes and
owners, but could not tell a slow store from a slow hop, a handoff or the generator itself.

## Choices

The alternatives in this section were rejected by reasoning, and not built.

- **Durations, not spans.** Spans need synchronized clocks and a collector, and sampling them in advance misses the 0.1% that matter.
- **One timing per batch.** A record is committed by the confirmation that closes the last gap before it, which may be an earlier
  batch's. Its wait is therefore divided from the end: store, log hop, the time before the confirmed transmission, and the rest as queue.
- **What is slow.** A fixed limit fits only one store. The limit is the p90 of the entry node's recent requests, between 10 and 100 ms.
  Its samples are at least 20 ms apart; with one per request, the responses after a stall would raise the limit and hide the next stall.
- **Medians in the header.** The store is the longest stage of almost every write, so only the excess over the median finds a cause.
  A client sees no stages of normal requests, so each stage carries its median as an extension parameter.
- **Mergeable tails.** A generator does not know the run's p99.9. It keeps sums for latency ranges 1% wide, and the merged report adds
  the highest ranges.
- **Collector pauses are polled,** at most once a millisecond, since the JVM's notification is asynchronous. A pause counts from 2 ms,
  because the total has a resolution of 1 ms. ZGC's allocation stalls are not pauses, and get no mark.

## Cost

Thread CPU time per write in a single-threaded loop over the stage code, on a machine with more runnable threads than cores. The two
encodings ran alternately, three times each. Throughput with and without stages was not measured.

| Encoding of the durations | Owner's event loop | Entry node's event loop | I/O loop, with histograms |
| --- | --- | --- | --- |
| Packed varints (kept) | 398 to 476 ns | 295 to 356 ns | 339 to 414 ns |
| A fixed array of 48 bytes | 376 to 388 ns | 259 to 292 ns | 391 to 459 ns |

The guess that protobuf's list dominated was wrong: the array saves about 0.1 µs on the event loops, and needs about 35 more bytes and
a format that protobuf cannot describe. With its header, a slow request takes 0.8 to 1.3 µs on the I/O loop.

## First result

Four nodes on one shared machine at 2,000 requests/s, with the uniform store. Mean milliseconds of the slowest 0.1% of writes:

| Step | Total | Store | Handoff | Recovery | Network probe p99.9 |
| --- | --- | --- | --- | --- | --- |
| Deploy of two nodes | 144 | 53 | 84 | 0 | 9 |
| The writer is killed | 1,113 | 19 | 0 | 1,029 | 17 |

## Limits

- An owner of the first release reports nothing, so its time counts as `forward`. Such a writer's hop counts as `store`.
- Commands behind a cell's first command count its load or handoff as `queue`.
- A write that is slow only outside the fleet has no header, and the report lists its attempt as `unreported`.
- The stages outside the fleet have no median, so their whole duration counts as excess.
