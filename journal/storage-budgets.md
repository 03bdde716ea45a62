# Budgets from a change to its recovery

**Decision.** A change reserves its size in the node's backlog after its command has run and before it is uploaded. A recovery
leaves large changes in their own objects. A claim or handoff merges a shard's changes in batches, and writes layers if the
result is too large for the ownership record. Admission thus bounds what a node acknowledges, and the memory for recovering
large changes does not depend on that bound, so the buckets of 9fe86a9 open too.

## Problem

9fe86a9 compared a sampled backlog with its limit when a request arrived, before the size of the change was known. Its recovery
held every change in memory to copy it into one object, and its handoffs and claims put every change into the ownership record.

| Trial, one run each on a shared machine | 9fe86a9 | Now |
| --- | --- | --- |
| 480 commands of 2 MiB at once on a 1 GiB heap, then SIGKILL | 228 acknowledged; the replacement exits and serves 0 of 17 cells | 105 acknowledged, 375 refused with 429; 17 of 17 |
| The same burst on 9fe86a9, with a current replacement | | 253 acknowledged and 227 unknown; 17 of 17 after 14 s |
| Writes of 24, 14 and 14 MiB to one shard, then SIGTERM, at 5 MiB/s per connection | The shard is not served within 90 s | Served |

## Budgets

B is a quarter of the memory limit, within 16 to 96 MiB.

| Queue, buffer or object | Budget | Beyond it |
| --- | --- | --- |
| Arguments of commands in progress | B/2 | 429 |
| Changes from before their upload until their checkpoint | B, or B/2 plus one change. A change takes at most half of what is free | 429 |
| Uncommitted records | 8 MiB, checked for each change | 429 |
| Roll-ups and log records that the lease has not dropped | B, checked for each change | 429 |
| Inline changes of an ownership record | 4 MiB | Merged, then spilled into layers |
| Inline changes of arriving shards | B, with the node's own backlog; the transfers in progress can exceed it | A claim spills; a handoff is refused |
| Roll-ups in concurrent recoveries; records in concurrent claims | 48 MiB each, or one operation | Waits |
| Large changes in a recovery | None are read. With a node of 9fe86a9 in the fleet, B | They stay references |
| Merge for a claim or handoff | Two batches of 16 MiB and one cell, under the buffer limiter | Complete cells are spilled |
| Layers in one compaction | B and one cell | The shard splits, in ranges of about B |
| A cell in a handoff's stream | One peer message | The target loads it |

## Options

None of the rejected options was built, so they have no measurements.

- **Wait instead of refusing.** A waiting command holds its change in memory, which is the resource that is exhausted.
- **Reserve before the command runs.** The only bound known then is the transaction's 64 MiB, which would serialize commands.
- **Merge by cell during the recovery.** A delayed checkpoint of the fenced owner can still move `checkpoint_sequence` into the
  middle of a merged change. Only the claim knows which records are missing.
- **One layer per batch.** A 32 MiB cell that was overwritten 30 times would be in 30 layers, and its load would read them all.
  So the merge runs in hash order and spills only complete cells.
- **Keep the streamed cells after a spill.** The target would have to learn which of them are stale, and one of 9fe86a9 would
  ignore that. The source uses a handoff id without a reservation instead, for which both releases load cells on demand.

A node of 9fe86a9 would skip a reference in a recovery result, and so lose a write, if it joined between a recovery and its
claims. Such a block therefore starts with a marker that 9fe86a9 rejects.

A mutation that omits the purge date of a spilled deletion had no result after five minutes of simulation, so
`TransferBuilderTest` guards that rule instead.

## Not bounded

`inspect` and `doctor` read large changes by range and in batches, but hold the other records of up to four owners, which the backlog
limit bounds. A single cell is always merged and loaded whole, with its idempotency records.
