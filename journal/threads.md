# I/O threads around one protocol loop

**Decision.** With four cores or more, client sockets, HTTP and their TLS run on I/O threads, and store requests on a thread of
their own (29a73ca). The protocol and the peer sockets stay on one event loop. A node of 8 cores serves about 38,000 requests/s
instead of 15,000, which **misses the target of 80,000**.

## Roofline

The kernel and cell code need [about 17 µs per request](single-machine-performance.md), so 8 cores allow 480,000 requests/s. One
event loop reaches 80,000 only at 12.5 µs per request, and needs about 25.

## Measurements

`bench/throughput` with one node on an idle 32-core VM: 11 s of warm-up, then one window of 6 s; successful requests/s in three
alternating runs. Two or three core counts ran at once, on separate cores. The loop is closed and checks only the status.

| Cores | Before | After | Connections, before and after |
| --- | --- | --- | --- |
| 1 | 11,567; 14,198; 12,010 | 10,868; 12,441; 11,928 | 1,800 |
| 2 | Not measured | 18,403; 17,091; 16,345 | 2,400 |
| 4 | 15,057; 16,294; 13,674 | 26,157; 35,942; 39,571 | 2,400; 5,600 |
| 8 | 14,883; 15,040; 14,036 | 38,234; 33,753; 40,181 | 2,400; 5,600 |
| 16 | Not measured | 43,992; 45,309; 40,918 | 5,600 |

With 5,600 connections, up to 3,600 further requests/s failed. The old build got fewer connections, which may understate it, because
with 7,200 it served only 900-1,900 requests/s and failed 49,000 in one run on a shared machine. The new one served 32,000-36,000 there.

Three nodes sized for 2 cores, at 500 requests/s each, used 784-842 µs of CPU time per request before and 819-834 after.

## A protocol loop per core

This design was not built. Its upper bound is independent nodes, which neither forward nor share a hot cell: four nodes of one core,
each with its own store and Zipf traffic, served 47,300 requests/s together in one run. Extrapolated to 8 cores that is 95,000, so
unlike the chosen design it could reach the target. It needs leases, logs and peer connections that several loops share.

## What remains on the event loop

At 35,000 requests/s the event loop was 92% busy, each of four I/O threads 35%, each of two workers 16% and the store thread 12%.

| Part of the event loop, from 828 samples | Share |
| --- | --- |
| The idempotency lookup | 16% |
| Applying a change to the pages | 14% |
| Completing the responses after a commit | 12% |
| Creating a change | 7% |

5a34f75 compares keys by an 8-byte prefix and merges pages in bulk. The figures above include it, the profile does not, and its
own gain was not measured. Not tried: running the lookup and both steps of a change on the workers, which would allow about 60,000.

One wrong result: the first run showed 62,000 requests/s, because `wrk`'s threads shared a seed and so repeated each other's
idempotency keys.

## Pause detection

The event loop still accepts connections and starts every request. Its heartbeat counts only once every I/O thread has run, and
after a pause it revokes each connection itself, without waiting for that connection's thread to close it.
