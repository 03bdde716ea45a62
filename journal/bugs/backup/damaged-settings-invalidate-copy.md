# Missing `settings` made an incremental backup invalidate its earlier copy

**Found by** a model's independent test `deleted_settings_backup`.

**Symptom.** `backup --incremental` failed, and left the earlier copy marked as incomplete.

**Cause.** It read the source's `settings` only after the replacement had begun. The same held for `schema`.

**Fix.** It also reads both before it opens the target. That costs two GETs. Damage that occurs during the backup still leaves an incomplete copy.

**Test.** `IncrementalBackupTest.keepsEarlierCopyIfObjectOfSourceIsDamaged`.
