# An incremental backup kept the damage of the earlier copy

**Found by** a model's independent test, `incremental_backup_keeps_damage`.

**Symptom.** A layer of the copy was truncated. The next incremental backup exited with 0, and `export` of it failed.

**Cause.** Files were matched by key alone.

**Fix.** `FileCopier` keeps a file if it has the ETag of the source's. Otherwise it verifies the copy's checksums, and overwrites a damaged file from the source. A damaged lease or record of the copy fails the run.

**Rejected.** Reading every file would make an incremental backup as slow as a full one. It would also find bytes that a store has changed under the same ETag, which is left to `doctor`.
Deleting the damaged file first: a delayed deletion could remove the repair.

**Test.** `IncrementalBackupTest.copiesDamagedFileOfEarlierCopyAgain`.

**Cost.** Two GETs of 64 bytes per kept file. Where equal files have different ETags, as with SSE-KMS, each run reads the whole copy, within `--max-bandwidth`.
