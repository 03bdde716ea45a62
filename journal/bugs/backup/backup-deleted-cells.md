# A backup kept cells that were deleted before it

**Found by** an independent model tester of backups and upgrades.

**Symptom.** 50 cells were deleted just before a backup. The copy's layers held the state of all 50, although `export` showed none.

**Cause.** The backup copied the old layers beside the later changes that held the deletion, and expired no idempotency record. No node
runs on a backup, so nothing purged it.

**Fix.** In a shard with a deletion, the later changes are merged with the old layers. They are still copied first, because the source
may drop them, and those temporary layers are then deleted. A deleted cell's records are dropped if they have expired by the store's
date.

**Second fix.** That left the results of a deleted cell's commands of the last 200 s. Simply dropping them is unsafe: a repeat that
reached a fleet on the copy would apply again. Keeping a record without its body would give that repeat a wrong result. So
`DeletedResults` drops them, and the copy stays marked incomplete until they would have expired, at most 170 s after they were
read. No node starts on such a copy, so no repeat within the promised 2 minutes can miss a record. `restore` never reads a
backup's records, and keeps those of the fleet. Records of `void` commands hold no data, and cause no wait. The simulator checks
each copy when the wait begins, since waiting would make its backups rare.

**Test.** `BackupTest.omitsStateOfCellThatWasDeletedAfterItsCheckpoint` and `omitsExpiredResultOfDeletedCell`, which failed before.
`omitsRecentResultOfDeletedCell` failed before the second fix, and also fails without the wait. The tester's script finds the state of 0 of 50 cells, and 300 seeds of the
simulator's `messaging` mode pass.

**Cost.** The uncheckpointed changes of such a shard are written twice. A backup within 200 s of such a result takes up to 170 s
longer, after it has released the fleet. A move to another bucket by stop, backup and start is then longer by as much.

**Correction.** The runbook first said to wait 3 minutes. An independent model tester of the operator commands found the results of
10 of 10 cells after 181 s, and of none after 205 s: records are kept for 170 s, and expire by epochs of 30 s. It now needs no wait.
