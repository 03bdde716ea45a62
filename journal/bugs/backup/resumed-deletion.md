# A paused incremental backup could delete the files of a later copy

**Found by** a model, by reading, and then reproduced by its independent test `incremental_backup_delayed_delete`.

**Cause.** A backup deletes the files that its cut no longer lists, which is safe because a record never regains a file. A cut of a past time breaks that: with `--at`,
a later run can list a file that a paused run is about to delete. A deletion cannot be conditional.

**Fix.** The mark lists the hashes of those keys before the first deletion, and the run removes them when it completes. The hashes of an interrupted run stay for good.
A later run rewrites a shard's layers, or a run of key files, under new keys if one of them is listed. An ownership record has a fixed key, so a run that needs a listed one
fails before it replaces anything, and asks for another prefix. That takes an interrupted run with `--at` from before a split.

**Rejected.** Reading the mark before each deletion leaves a deletion that is already in the network. Refusing every run that needs a listed key was built first, but such a run can be served.

**Test.** `IncrementalBackupTest.usesNoFileThatInterruptedBackupMayStillDelete`.

**Cost.** 8 bytes in the mark for each file that an interrupted run has dropped. A backup of 0.4.0 drops the list.
