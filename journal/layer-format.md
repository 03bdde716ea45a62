# One layer format for key files, large shards, paged cells and snapshots

**Status.** The container, and key files in it, are built. So are [cell files](cell-files.md), which keep the container, but are listed in `layers`
and are never shared, so they need no collector of their own.

## Problem

Four changes need new immutable objects, and each would have invented its own:

| Change | What format 1 lacks |
| --- | --- |
| Idempotency keys for 24 hours | Filters; runs of gigabytes; files that outlive a split |
| Shards of 1 GiB | The block index is in the ownership record: 15 KB per 33 MB, so 470 KB per GiB with every checkpoint and handoff. A layer is one object, so one deletion rewrites its shard (199 deletions rewrote 3.5 GB) |
| Paged cells | A cell is one `CellChange` in one block, so a small write to an evicted cell of 10 MiB loads all of it |
| Snapshots | The owner deletes a layer as soon as its record drops it |

## Decision

An LSM tree of sorted runs, in which the ownership record is the manifest.

**File.** Data blocks, then one index block. Each is a frame with its own checksum, which covers the file's key. There is no footer:
the `LayerFile` that references the file has the index's offset and length, so opening it costs one GET and no size lookup. A file has at most
about 8 MiB, which bounds a PUT, a merge's buffer and the rewrite for one deletion.

**Index.** `LayerIndex` has one `IndexedBlock` per block: first sort key, length, entry count and filter. Offsets are the sums of the lengths.

**Filter.** One per block, inside the index, so a shard keeps only the filters of its own range. `BlockFilter` takes any 64-bit hash,
needs 18 bits per entry, and passes 1 in 65,536 absent hashes.

**Run.** `LayerRun` lists files with disjoint, ascending key ranges, so a lookup probes one block per run. Runs are ordered by age.

**Sort keys** compare as unsigned bytes and begin with the cell's hash, so a shard is a key range of any file.

| Kind | Sort key | Block | Filter hash | Listed in |
| --- | --- | --- | --- | --- |
| Key file, `keys/<expiry date>-<id>` | 31 bits of the cell's hash, then a 96-bit digest | `KeyBlock` | The digest | `OwnershipRecord.keys` |
| Cell file, `layers/...` | The cell's hash, type and id, then the page's first data key | `RecordBlock` | The cell's hash | A new `OwnershipRecord.cell_runs`, newer than all format 1 `layers` |

**Splits** write no file. Each child lists the files that overlap its range, marked `shared`, and ignores entries outside the range.

**Deletion.** An owner deletes an unshared file after the write that dropped it. It never deletes a shared one.

## How the other changes use it

- **Flushes.** A checkpoint appends one run and reads nothing. Merges run in the background without holding the shard, and the next write of
  the record publishes their result if their inputs are still listed. `KeyCompactor` works that way.
- **Compaction and purges by range.** A merge takes the files of consecutive runs that overlap one key range, and replaces only those. A purge
  date gets the deleted cell's hash, so it rewrites one file per run. 1 GiB is 128 handles of about 130 bytes.
- **Paged cells.** A change above the block size is cut at data keys into several `CellChange`s with the same versions. Each has new fields for
  its key range, and the first one has the replies and the runtime's keys. The index then locates a page as it locates a cell.
- **Alarms.** `IndexedBlock` and `LayerFile` gain the earliest wakeup date, so a scan opens only the files that are due.
- **Snapshots and incremental backups.** Files are immutable and their keys unique, so a snapshot is a copy of the record's runs, and a backup
  copies files verbatim under the same keys. Taking a snapshot marks the record's files as `shared` in the same conditional write.
- **Shared cell files** have no expiry date, so they need a collector. An owner that drops one lists it in its record with the date. One node
  deletes it once no leaf that overlaps its range lists it, and no retained snapshot can. A record never gains an old file, so that check is
  stable. Erasure waits for every sibling, so a purge must make them drop the file too.

## Rejected

| Option | Why not |
| --- | --- |
| The index in the record, as in format 1 | Filters alone are 2.3 MB per million keys |
| One filter per file | A child would keep its parent's whole filter, so adding nodes would free no memory for a day |
| Key files in digest order | The same: no child could select its part |
| One object per run | The hottest cell's run of 3 hours has 520 MB: no bounded buffer, and no rewrite by range |
| Copying files at a split | A hot shard splits 9-14 times in a row, and holds 4 GB of keys |
| Reference counts for shared files | Two children would have to update one object, and a crash between their writes leaks or loses the file |
| RocksDB's table format | No maintained Java reader that works on ranged GETs and in the deterministic simulator |
