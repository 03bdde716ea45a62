# A version that had started before was not checked against another fleet's backup

**Found by** an independent model tester of the operator's tools: `foreign_restore_known_version`, and a second form by reading.

**Symptom.** This fleet had tried and rolled back a version with `long discount`, and restored a backup with `String discount`. That version started again, and answered 500. In the second form, the
restore was accepted because the running version had once run on the other fleet, which had since moved its data to another member.

**Cause.** A recorded fingerprint exempts a version from the check, but shows only that it suited that bucket's data at that time. The import also merged conflicting types into a list, which permits each of them.

**Fix.** The import keeps only the fingerprints of the running version and of those that both fleets have run. A member with conflicting types gets one type, `String or long`, which no version can declare.
The backup's fingerprints do not count if it records a member of the running version as removed. The other fingerprints move to `revoked_fingerprints`, so this fleet's earlier backups still count as its own.

**Test.** `SchemaImportTest`: `checksEarlierVersionOfThisFleetAgainstBackup`, `refusesBackupOfFleetThatHasMovedDataSinceItRanThisVersion` and `acceptsRollbackToVersionThatHasRunOnBothFleets`.

**Cost.** After such a restore, a rollback to a version that the other fleet has not run is checked like a new version, and can need `--replaces`.

**Rejected.** Refusing the restore for a conflict in a member that the running version lacks, which would leave the operator no remedy. Checking the running version as a new one against every
foreign backup, which would refuse a staging fleet that is one added field behind.
