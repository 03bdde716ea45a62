# Three leads in backup and restore that are no bugs

Independent model testers of the operator commands found the first two by reading. Each was run once on real processes.

**`restore --type` empties a cell that was deleted before the backup and written since.** It does, and that is the cell's state at
the backup. A deleted cell keeps its id and version, so `export` shows it in the backup, and `restore --dry-run` lists it. Skipping
it would keep the writes of a bad version in exactly the carts that had been checked out. A cell that was deleted and rewritten
before the backup got its rewritten value, one that was deleted afterwards got its value back, and a new cell stayed as it was.

**A deleted mark of an idle log fails every backup.** It does, with the mark's key, still after 60 s, and `doctor` names it too. The
mark may be the only evidence of segments that were deleted with it, so a backup that ignored it could lack acknowledged writes. As
for every other damaged object, nothing repairs it in the background. But the runbook sent the operator to the last backup. After a
restart of each of two nodes, the backup succeeded and all 20 cells were intact, so the runbook now has that step. Test:
`BackupTest.failsForDeletedMarkOfIdleLogUntilItsNodeHasStopped`.

**On MinIO, an unreadable mark under `versions/` blocks its intact ownership record.** It does: the shard's cells got 503, and cells of other
shards 200. A failed read proves nothing about the mark, so it is retried. The node's log names the key, and `doctor` and `backup` end
with it after 30 s. Within a second of the mark's deletion, which the runbook prescribes, the running node served the cells with their writes.
