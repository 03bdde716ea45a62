# A backup kept cells that were deleted before it

**Found by** an independent model tester of backups and upgrades.

**Symptom.** 50 cells were deleted just before a backup. The copy's layers held the state of all 50, although `export` showed none.

**Cause.** The backup copied the old layers beside the later changes that held the deletion, and expired no idempotency record. No node
runs on a backup, so nothing purged it.

**Fix.** In a shard with a deletion, the later changes are merged with the old layers. They are still copied first, because the source
may drop them, and those temporary layers are then deleted. A deleted cell's records are dropped if they have expired by the store's
date.

**Still open.** The results of a deleted cell's commands of up to the last 200 s stay in the copy. Without their records, a repeat
that reached a fleet on the copy would apply again, and without their bodies it would get a wrong result.

**Test.** `BackupTest.omitsStateOfCellThatWasDeletedAfterItsCheckpoint` and `omitsExpiredResultOfDeletedCell`, which failed before.
`omitsRecentResultOfDeletedCell` is expected to fail. The tester's script finds the state of 0 of 50 cells, and 300 seeds of the
simulator's `messaging` mode pass.

**Cost.** The uncheckpointed changes of such a shard are written twice.

**Correction.** The runbook first said to wait 3 minutes. An independent model tester of the operator commands found the results of
10 of 10 cells after 181 s, and of none after 205 s: records are kept for 170 s, and expire by epochs of 30 s. It now says 4 minutes.
