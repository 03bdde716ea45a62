# Deleting a damaged restore record locked the cells of a refused restore

**Found by** a model's independent test, `deleted_restore_record_locks_cells`.

**Symptom.** Long after a refused restore, the runbook's repair deleted the object `restore`. Cells then answered 503 `cell_restoring`, and `restore --abort` found nothing to abort.

**Cause.** A refusal left its locks in the cells, and only the record says that they are stale.

**Fix.** A refused run unlocks its cells. For the locks of a killed run, `restore --abort --allow-external-effects` writes an ended record if there is none.

**Rejected.** Treating every lock as stale when the record is absent: the record may have belonged to a restore that had replaced only some cells.

**Tests.** `RestoreRunTest`.

**Cost.** A refusal takes one more round of requests.
