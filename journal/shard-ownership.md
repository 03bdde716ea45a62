# Why an ownership record covers a shard

**Decision.** One ownership record covers a range of cell hashes, so a drain costs about 16 store writes instead of 7,000.

## Problem

A node owns 7,000 cells and must give them up within 40 s, 60 times per deploy, on a bucket that allows 3,500 writes/s and may
allow only 500.

## Measurement

Two nodes with 14,000 cells, no load, 20-150 ms of store latency, one run each; the drain is `POST /v1/node/drain`. For one record
per cell, the baseline was run with `--max-shard-cells 1`, and with 128 handoffs in flight instead of 6.

| Design | Records moved | Cells moved | Store writes / reads | Drain |
| --- | --- | --- | --- | --- |
| A record per shard | 15 | 6,473 | 16 / 0 | 0.31 s |
| A record per cell | 1,801 | 1,318 | 1,842 / 709 | 4.2 s |

The second run went worse than planned. Splitting down to single cells took 81,507 record writes, the measured node ended up with
only 1,318 of the cells, and it released 1,641 records instead of handing them over. The likely cause is that every status message
and several scans grow with the number of records; that was not profiled. A quarter of its records were empty hash ranges, which a
true per-cell design would not have.

Even without those faults, a record per cell costs at least one write per cell. For 7,000 cells that is 440 times the requests,
16 s at the measured rate, and 14 s of the entire budget of a bucket that is throttled to 500 writes/s. Each new cell would also
need a conditional write before its first command.

## What shards cost

- A handoff pauses about 400 cells for one store round trip instead of one.
- Placement is coarser: a node has 17 or 18 shards. A hot or large shard splits, down to a single cell.
- A checkpoint holds many cells. Its block index lets a load read 64 KiB around one cell when memory is short.

A split rewrites the parent's layers as one layer per child. Sharing them would be cheaper, but garbage collection would then need
reference counts across owners.
