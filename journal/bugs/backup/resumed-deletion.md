# A paused incremental backup could delete the files of a later copy

**Found by** a model, by reading.

**Cause.** A backup deletes the files that its cut no longer lists, which is safe because a record never regains a file. A cut of a past time breaks that: with `--at`,
a later run can list a file that a paused run is about to delete. A deletion cannot be conditional.

**Fix.** The mark lists the hashes of those keys before the first deletion, and the run removes them when it completes. The hashes of an interrupted run stay for good.
A run whose copy needs one of them fails before it replaces anything, and asks for another prefix. A repeat of the same command needs none.

**Rejected.** Reading the mark before each deletion leaves a deletion that is already in the network. Refusing every run that goes back in time would also refuse the safe ones.

**Test.** `IncrementalBackupTest.usesNoFileThatInterruptedBackupMayStillDelete`.

**Cost.** 8 bytes in the mark for each file that an interrupted run has dropped. A backup of 0.4.0 drops the list.
