# An incremental backup replaced the copy under its readers

**Found by** a model's independent test, `restore_during_incremental_backup`. The same model saw by reading that `export` and a copy of a backup were affected too.

**Symptom.** A backup finished during a restore from its prefix. The restore exited with 0 and left the bad state, and the good copy was gone.

**Cause.** The backup looked for a restore only around its cut. A reader checked only at the start of each scan that some copy was complete.

**Fix.** Both sides changed.

- The backup reads the fleet's restore record before and after it marks the copy as incomplete, and takes the mark back if a restore is unfinished.
  The restore checks the copy after it has written its record and before its first replacement. So at least one notices the other.
- `CopyIdentity` is the ETag of the copy's root record, which each backup rewrites under the mark. Every scan checks it after reading a shard's record and before
  passing on its cells, and all scans of one command share it. `backup` checks its source likewise. This needs no new field, so it also detects a backup of 0.4.0.

A restore from *another* fleet's backup cannot hold that fleet's backups off. It stops with exit code 1, and never mixes two copies.

**Rejected.** A lock in the copy: a restore may only read it. A local copy of all selected cells: it needs a disk of the backup's size.

**Tests.** `IncrementalBackupTest.keepsEarlierCopyIfRestoreHasBegunAfterCut` and `readerDetectsReplacementOfCopy`, `RestoreMessagesIT.changesNoCellIfIncrementalBackupHasReplacedCopy`.

**Cost.** Two GETs per shard in a scan of a backup.
