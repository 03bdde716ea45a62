# A backup exited with 0 on a stale and corrupt copy

**Found by** an independent model tester of backups.

**Symptom.** A backup was suspended, its copy deleted and the command run again. The first process resumed. The second reported
success, but 41 of 50 cells in its copy were stale and 9 corrupt.

**Cause.** The ownership records and `schema` were written with `createUnique`, which takes a 412 for its own earlier attempt. Those
keys are the same in every backup, and the first process had created them.

**Fix.** After a 412 the backup reads the object, and fails unless it is equal. Before its first ownership record it also checks that
the target still has its own mark. That check is not atomic, and safety does not rest on it: it lets the second backup succeed in the
usual case.

**Test.** `BackupTest.failsIfAnotherProcessCreatesObjectOfCopyFirst` and `writesNoOwnershipRecordAfterItsCopyWasDeleted`, which failed
before. In the tester's script the second copy now has all 50 cells.

**Cost.** One GET per attempt.
