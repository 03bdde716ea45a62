# Reads without a clock

**Decision.** By default a read waits for a barrier in its owner's log. The witness is an option.

## Problem

An owner and its witness that were suspended together, with their clocks stopped, still held their grants when they resumed,
and served a stale read. The fleet must recover from the loss of all nodes and cannot tell that from their suspension, so no
number of witnesses helps: the check has to reach the bucket.

## Options

| Option | Latency | Store requests |
| --- | --- | --- |
| Witness | One network round trip | 2.2 GET/s per node. Unsafe as above |
| Overlapping GETs of the lease, every 25 ms | Close to one store request | Up to 40 GET/s per node: 2,400 of the store's 5,500 at 60 nodes |
| A barrier in the log | One commit | None while the log is busy |

## Details that mattered

- Any batch of records that is sent after the read is already a barrier, also with a writer of the first release. Only a batch
  without records needs the new flag.
- An old writer answers such a batch at once with `durable=false`, as a probe. An idle log does the same on purpose, so one
  fallback to the GETs serves both cases, and the owner needs no version check.
- Sending each barrier at once would double the messages that a log's writer handles. A barrier therefore waits until 4 ms after
  the previous batch for records to travel with.
- The first mutation for "a read joins an earlier barrier" was detected by 1 seed of 300, because most simulated logs are idle
  and refuse at once. The mutation now joins the whole check, including its GET.
