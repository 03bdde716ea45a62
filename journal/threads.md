# I/O threads around one protocol loop

**Decision.** With four cores or more, client sockets, HTTP and their TLS run on I/O threads, and store requests on a thread of
their own (29a73ca). The protocol and the peer sockets stay on one event loop. A node of 8 cores serves 76,000 requests/s
instead of 17,000 on the fastest VM, and 39,000 instead of 10,000-15,000 on others, which **misses the target of 80,000**.

**Since changed.** The store's thread [exists from two cores on](cpu-use.md#what-was-changed).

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

At 87f6ffd, two runs on an idle VM with 0.1% steal gave the figures below, with no failed request. On 8 cores, 9fe86a9 served 18,164 and
16,537 with 2,400 connections, and about 1,000 with the same 7,200.

| Cores | 1 | 2 | 4 | 8 |
| --- | --- | --- | --- | --- |
| Requests/s | 14,047; 11,987 | 16,496; 21,411 | 42,091; 46,241 | 76,354; 76,406 |

## A protocol loop per core

Four independent nodes of one core, each with its own store, had served 47,300 requests/s together, which suggested 95,000 for 8 cores.
The prototype (e1478e9, removed by 2865b75) runs several whole nodes in one process. They share the cell port and call each other through
queues, so most requests cross two loops.

The three rounds below ran on a VM with much steal, which is in parentheses. Only figures with similar steal can be compared.

| Design | Cores | Successful requests/s (steal, %) |
| --- | --- | --- |
| 9fe86a9 | 1 | 4,227 (19); 5,750 (13); 6,254 (7) |
| 9fe86a9 | 8 | 9,870 (1); 9,819 (6); 1,789 (14) |
| I/O threads, 38b767e | 1 | 3,343 (19); 5,486 (13); 5,564 (7) |
| | 2 | 5,715 (15); 6,709 (14); 9,212 (8) |
| | 4 | 27,743 (1); 19,378 (11); 15,657 (18) |
| | 8 | 39,166 (1); 34,862 (6); 25,991 (14) |
| | 16 | 21,129 (15); 24,907 (14); 30,361 (8) |
| Prototype, 4 loops | 8 | 33,964 (1); 20,511 (11); 15,798 (18) |
| Prototype, 7 loops | 8 | 17,804 (19); 36,850 (12); 35,936 (7) |

With 7,200 connections that retry at once, the chosen design also refused 8,000-40,000 requests/s on 8 and 16 cores, which understates it.
The prototype refused almost none. It is no faster beyond the noise, and would still need shared leases, drains and metrics, so it was removed.
The extrapolation was wrong because its nodes neither forwarded nor competed for the same caches.

## What remains on the event loop

At 35,000 requests/s the event loop was 92% busy, each of four I/O threads 35%, each of two workers 16% and the store thread 12%.

| Part of the event loop, from 828 samples | Share |
| --- | --- |
| The idempotency lookup | 16% |
| Applying a change to the pages | 14% |
| Completing the responses after a commit | 12% |
| Creating a change | 7% |

5a34f75 compares keys by an 8-byte prefix and merges pages in bulk. The figures above include it, the profile does not, and its
own gain was not measured. 57ec575 then moved the lookup and both steps of a change to the workers. What remains is flat. At 22,000
requests/s on each of two nodes, starting requests took 20-24% of the loop, answering them after a commit 14%, results from the workers
10-12%, sending to peers 9% and waking workers 6%. No method took more than that, and many of the hottest are cache misses.

One wrong result: the first run showed 62,000 requests/s, because `wrk`'s threads shared a seed and so repeated each other's
idempotency keys.

## Pause detection

The event loop still accepts connections and starts every request. Its heartbeat counts only once every I/O thread has run, and
after a pause it revokes each connection itself, without waiting for that connection's thread to close it.
