# A restore of cells that had grown ended their owner

**Found by** an independent model tester of backups.

**Symptom.** 16 cells had grown from 10 to 570,000 entries each. Their restore ended a node with a heap of 1 GiB with an
`OutOfMemoryError`.

**Cause.** The owner built a map with an entry for each key to delete, several times the cell's size, also for a dry run. The limits of
the command and of the node count only the bytes of the backup's cell.

**Fix.** The differences are counted from a view of the two tables. If they are larger than the backup's cell, the change is a range
tombstone followed by that cell. Either is held as one encoded run, so its size is about what the limits count. A dry run builds no
change.

**Test.** `ApplicationStateTest.writesNoMoreThanBackupToCellThatHasGrown`, which failed without the tombstone. The tester's script
restores all 16 cells on the same heap.

**Cost.** A restore with a tombstone schedules a merge of the shard's layers, as a deletion does. The format is unchanged.
