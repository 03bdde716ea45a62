# Cell files: large shards, background merges and purges by cell

## Problem

Background work grew with the bytes stored, not with the bytes changed.

| Cause | Effect |
| --- | --- |
| A layer's block index was in the ownership record, and a merge held a whole shard in memory | Shards had at most 48 MiB, so 1 TB was 32,768 shards, each with its own checkpoints |
| A checkpoint merged layers while it held the shard | It queued behind large loads, the log filled, and the node refused every command |
| A deletion merged all layers of its shard, and all shards did so at the same second | 199 deletions rewrote 3.5 GB |
| Layers had no filter | A new cell cost 1.5 GETs |
| A backup merged and copied everything | 3.3 hours per TB |

## What was built, and how it differs from the [agreed format](layer-format.md)

| Agreed | Built | Why |
| --- | --- | --- |
| A second list `cell_runs` of `LayerRun` | Cell files stay in `layers`, each as a `Layer` with one summary handle | Loads, alarm scans, claims, sweeps, `doctor`, `export` and the simulator's checks read both formats with almost no change. A spilled layer of format 1 can follow a cell file |
| Explicit runs | A run is any sequence of layers with ascending, disjoint ranges | That property is all that a reader or a merge needs. Backups of 60a4fa4 already have such sequences |
| Splits share files, and a collector deletes them | A split moves each file to one child, and rewrites the few that span both | See below |
| Merges only in format 2 | One code path, in which the format selects only the encoding, the purge list and the size limit | The old merge inside the checkpoint could be deleted |

The file itself uses the agreed container, which `IndexedFile` now encodes for key files too.

**No shared cell files.** The agreed design rejected copying at a split because of key files, of which a hot shard has 4 GB. But the files of a run
are disjoint, so at most one per run spans the middle of a shard, and a split copies at most 8 MiB per run. Sharing would have saved that, at the price of a
fleet-wide collector, and of an erasure that waits for the sibling's owner. Without it, one owner decides about each file, and `LayerSweeper` remains the only
collector. Its rule needs the start hash in a key to lie in the shard that lists the layer. So keys now have the first cell's hash, and a layer of 60a4fa4
whose key starts in the other child is rewritten. `layer_files.pml` shows the loss without that rule. Snapshots can still reference files: keys are unique,
a record never regains a file, and every deletion passes `DeletionQueue.enqueueLayer`.

**Purges.** The record lists up to 256 hashes with their dates. The filters select the files that hold those cells, and each is rewritten in place. Beyond 256
hashes most files of any shard are affected, so the record keeps only the dates, and the shard is merged once. The erasure period is applied when a date
is compared, not when it is stored, so a change of the setting affects pending deletions too.

**File size.** A purge costs one file, so small files are better, but each takes 75 bytes in the record and a GET when its shard is loaded. Files have
1/128 of their run, between 2 and 8 MiB.

**Incremental backups** replace the earlier copy in place. A chain of prefixes would have kept history, but then no single prefix could be started as
a fleet, and deleting an old backup, which is how its data is erased, would break the newer ones.

## Options that were not built

| Option | Why not |
| --- | --- |
| Publishing a large merge range by range | An upper file spans many ranges, so it would need logical bounds, and would then hold bytes that no purge finds. A handoff now discards at most one merge of a shard |
| A ratio of 4 for every run, as before | About 20 rewrites per byte at 1 GiB, by calculation. A ratio of 1 above the oldest run needs about half of that |
| A bitmap of purged ranges instead of hashes | It cannot use the filters, so it rewrites a file of every run |
| Stalling flushes while merges lag | A stalled flush pins the log, which refuses the commands of every shard. A shard with 128 unmerged runs refuses its own commands instead |

## Measurements

Each figure is one run, on a machine that other work shared, so counts of bytes and requests are reliable and latencies are not. The latencies
also include other changes since 60a4fa4, above all those of the commit path.

**Bytes written per byte changed,** with production code in virtual time. One node stored 16,000 cells of 30 KB in 1/16 of the hashes. "Before" is the commit that preceded this work.

| | Before | Cell files |
| --- | --- | --- |
| Shards; bytes of their ownership records | 16; 233,000 | 1; 10,400 |
| Creating those 480 MB | 8.6, in 516 PUTs | 8.0, in 2,003 PUTs |
| Then 100 overwrites/s of 3 KB, 120 MB in all | **5.7** | **8.6** |
| Or 12.5 overwrites/s of 500 bytes for an hour | 32, in 1,852 PUTs and 2,338 checkpoints | 5.1, in 178 PUTs and 608 checkpoints |

The checkpoint counts include 486 of the creation. The last run was too short for a merge of the oldest run, which adds about 5 in the long term. So a shard
under heavy writes costs as much as before or more, and the gain is for much data that changes slowly.

**Deletions,** with three real nodes, 300,000 seeded cells in 3.4 GB, 200 warm requests/s, and one deletion per second.

| In 300 s of purges | 60a4fa4 | Cell files |
| --- | --- | --- |
| Layers written | 2,539 MB | 967 MB |
| Per deletion, less the rate of writes before the first purge | 8.2 MB | 3.1 MB |

The old figure is near its limit, one rewrite of all 3.4 GB, and for rarer deletions it approaches the shard's 26 MB. The new one is a file of 2 MiB and its
small runs. With files of 8 MiB, the 15 deletions/s of a fleet with 1 TB would still cost about 130 MB/s, by calculation, so such a fleet needs the longer period.

**Cold cells and a deploy,** with `bench --workload sale-three` scaled to 750,000 dormant cells in 8.3 GB, 6,000 warm ones and a memory limit of 768 MiB, without the hot cell
and subscriptions. Three nodes, the store and the generator shared eight cores. Cell files had `--shards-per-node 3`, to keep shards of 1 GB. No request was refused, and every answer was right.

| | 60a4fa4 | Cell files, indexes not sent |
| --- | --- | --- |
| Shards | 256 | 8 |
| GETs of layers in 30 s with 3,165 dormant and 735 new cells, merges included | 6,822 | 3,376 |
| So per dormant cell; per new cell | 1.75 for both | At most 1.07; 0, as `ColdCellTest` counts |
| Layers written in those 30 s | 75 MB in 382 PUTs | 29 MB in 43 PUTs |
| Drains, median and longest | 8.2 and 8.9 s | 1.2 and 5.1 s |
| GETs per dormant cell in the deploy; MB read | 4.4; 3,248 | 1.8; 235 |
| First write to a dormant cell in the deploy, p99 and p99.9 | 1,154 and 1,215 ms | 421 and 582 ms |

With the indexes sent in each handoff, a deploy cost 1.05 GETs per dormant cell (4,581 for 4,355), and its drains took 1.4 and 4.0 s. That run had the same
dormant cells, but only 200 warm requests/s and three cores, so its latencies are not comparable.

The 1.07 depends on the seeded data, in which 5% of the cells have a change in a second run. [Later runs](sale.md) have larger fleets.

**Conversion.** Three nodes of 60a4fa4 with 1.1 GB were upgraded one by one and finalized under 116 requests/s. They rewrote the 1.1 GB once, within 100 s,
with no refusal and no wrong answer.

## Mistakes

- **Staggering broke the erasure promise.** Idempotency records expire by epochs of 30 s. The old periods ended at multiples of 300 s, and so at the end of an
  epoch, which nothing stated. With an arbitrary offset, a purge could run while a deleted cell's last result had not expired, and no later purge came. The
  unit tests passed, and 2 of 60 simulator seeds failed `DeletedBytesPurged`. Offsets are now multiples of 30 s.
- **Merges and loads starved each other.** With flushes no longer slowed by merges, six busy cells of 7 MiB on a node of 64 MiB accumulated runs. Their loads
  grew, merges queued behind those loads in one limiter, and other loads waited for 7.5 s. Merges now have their own limiter. The first fix also evicted cells for
  each merge step, which emptied a full cache of its cells in use. Now both take from one buffer, and evict only for what does not fit.
- **A handoff dropped the indexes.** The target read one per file, which made 1.8 GETs per dormant cell during a deploy. The source now sends them.

## Independent check

A model that had not written the code read the merges, purges, splits, sweeps, filters, page loads and backups, and found no lost, stale or resurrected cell.

`LayerRaceTest` then ran them with blocks of 256 bytes, so that shards have many files and large cells many pages. Unlike the simulator's cell, its cells read, scan in both directions and write a few scattered keys.
Crashes, drains that are cut short, splits, failing store requests, incremental backups, the finalization and temporary damage occur at random. It checks each reply against a sequential model, that no listed layer is deleted,
that no unlisted one remains, and that neither the bucket nor the backup has a value of a deleted cell.

All 60 seeds passed. Each has about 9,000 calls, 130-490 merges, 12-84 purges and 330-1,750 page loads. Without `page_deletes_cell`, the one seed of CI fails. The first version failed several seeds, because it did not
allow for a backup's wait for expiring replies. [The conversion under load](sale.md#conversion-under-load) held too.

Both known gaps were closed:

| Gap | Now | Rejected |
| --- | --- | --- |
| One damaged file stopped all purges of its shard | A purge skips the cells that the file's filter admits. A purge of all cells merges the hashes outside the file's range, and keeps the other changes in their order. The skipped cells stay pending, and are due again after a repair | Merging across the damaged file: a cell's changes would have a gap |
| Nothing slowed writers while merges lagged | A shard with 128 runs above its newest damaged one answers commands with 429. A shard under the load of `sale` has 6 | A limit for the whole node: one bulk import would stop all tenants |

A small damaged file of a newer run can span its whole shard. It then still blocks a purge of more than 256 cells, as does any damaged layer of format 1 that spans its shard.

Four tests had become looser with cell files. `LayerSweeperTest` again bounds the time until a replaced layer is deleted, `AbandonedMergeTest` again has large merges in six shards, `TransferBuilderTest` again
has the exact purge date, and `BackupCommandsIT` restores from a full backup as well as from an incremental one.

## Open

- A damaged index fails all cells of its file, up to 8 MiB, where a damaged block fails 64 KiB.
- A damaged layer still stops its shard's splits and the merges of older runs, and a shard is now up to 24 times as large.
- After a crash, the new owner reads one index per file, about 50 a second. Meanwhile a cold request takes one more round trip.
- A shard with more than 256 pending deletions is rewritten in every backup, incremental or not.
