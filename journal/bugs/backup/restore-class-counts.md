# A new fleet refuses a backup from before two deploys

**Since fixed** by [recording each class](../../schema-enforcement.md), which replaced the class counts.

**Found by** an independent model tester of the schema check and cell code. It is a regression within this release.

**Symptom.** Version 2 removes `cents` from one of two records that open a state, and version 3 adds `tax`. A new fleet of version 3 refuses a backup of version 1, and `restore` exits with 1.
The operator has to restore into a fleet of version 1 or 2, and then deploy version 3.

**Cause.** `SchemaImport` compares version 3 directly with the backup's [class counts](../schema/rename-in-one-class.md). Without version 2, the two changes equal a rename, and no annotation declares a removal from one class.

**Why it is open.** No fix was tried. Ignoring the counts in a restore would accept a real rename, whose field then reads as empty. That is worse than the refusal.

**Test.** `SchemaImportTest.acceptsBackupFromBeforeARemovalInOneClassAndALaterAddition` is expected to fail.
