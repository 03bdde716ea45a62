# Paced deletes and bounded sweeps

**Decision.** A node deletes in batches of 25, spaced so that its backlog would last 5 s, or 30 s while it is throttled. It
repeats a delete only if a PUT of that key was indeterminate. A cleanup lists a log from the slot up to which its writer has
erased it.

## Problem

S3 counts each key of a batch against the write rate, and the local and simulated stores counted one write per batch. That hid
bursts of up to 1,000 keys, each sent twice. Slow or throttled deletes also shrank the commits' congestion window and rate
limit, and so did R2's limit of one write per second to a lease.

## Measurements

Scale simulator with each key charged, 60 nodes, 20 requests/s each, 420 s, one seed; the limit of 500 was a local edit. The
effects of pacing and of fewer repeats were not measured separately.

| Write limit/s | Deletes | Write p50 / p99 / p99.9, ms | Throttled requests | Deleted keys/s |
| --- | --- | --- | --- | --- |
| 3,500 | In bursts, all repeated | 58 / 789 / 1,936 | 29,858 | 1,996 |
| 3,500 | Paced | 51 / 90 / 105 | 0 | 744 |
| 500 | In bursts, all repeated | 138 / 3,365 / 5,271 | 91,815 | 254 |
| 500 | Paced | 84 / 190 / 297 | 7,610 | 196 |

Versioned MinIO, two nodes, 56 writes/s for 30 minutes, one stop and one kill. Both versions ended with correct totals. The
previous release's store requests began to fail in minute 19, at about 63,000 slots, and at least 8 failed. The new code had no
failure. That run preceded the fix of the ordering error below.

## Options for late objects

| Option | Verdict |
| --- | --- |
| List all of `logs/` and `records/`, as before | Crosses every delete marker of a versioned bucket. |
| Verify each delete by a listing five minutes later | Also finds replayed PUTs, but crosses five minutes of markers, 150,000 in a busy log. |
| List from the floor | Misses the deletes that a stopped writer left pending, which are below it. |
| List from a published `erased_slot`, for incarnations with a `sweeps/` marker | Chosen. A stopping node need not wait for its deletes. |

The cost: if a proxy delivers a PUT again after it was acknowledged and its object deleted, no node knows, and a segment stays.
No safety property is affected, and the simulator still injects that fault. Its erasure check exempts exactly those keys.

## Failure

The first version chained erasures in the order in which their lease updates completed. Callbacks of one future run in reverse
order, so `erased_slot` passed slots that were not yet deleted. Three of 300 messaging seeds found deleted bytes that remained.
