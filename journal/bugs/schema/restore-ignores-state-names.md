# A restore ignored the state names of another fleet's backup

**Found by** an independent model tester of the fixes of the schema check: `foreign_restore_formatted_name`.

**Symptom.** A fleet whose version used `date-%d` restored a backup with `day-%d`, and 500 cents read as 0. So did a fleet that deployed the rename after the restore.

**Cause.** Both versions have one fingerprint, so the backup counted as the fleet's own, and its `opened_names` were never merged.

**Fix.** A backup with a name that this fleet has not opened is foreign. Its names are checked against the running version, and merged. Unless their label has started on both fleets, each later
version and each rollback has to declare them.

**Test.** `SchemaImportTest`: `refusesBackupWithStateNameThatRunningVersionMayHaveChanged`, `checksLaterVersionsAgainstStateNamesOfBackup` and `checksEarlierVersionsAndEqualLabelsAgainstStateNamesOfBackup`.

**Cost.** The same application under another label needs `@State` before it can restore such a backup. Two fleets that give one label to different code are not told apart.
