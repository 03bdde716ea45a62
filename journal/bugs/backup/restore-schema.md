# A restore bypassed the schema check

**Found by** an independent model tester of backups.

**Symptom.** A backup was restored into another fleet, whose application had renamed a field. The command exited with 0, and a balance
of 500 read as 0.

**Cause.** `restore` sent raw state, and never read the backup's `schema`.

**Fix.** It first sends the members of the chosen cell types. The node compares its application with them as if it started on the
backup, and adds them to the fleet's `schema`, so that later versions are checked against them.

The comparison is skipped if every version in the backup's schema has run in this fleet. Its later versions were checked one by one,
and a direct comparison would refuse a removal whose `@Replaces` has since been dropped. A backup without `schema` has nothing to
compare.

**Test.** `RestoreCommandIT.refusesBackupWhoseSchemaApplicationWouldMisread` and `SchemaImportTest`, which failed without the
comparison. The tester's script now sees exit code 1.

**Cost.** A backup of another fleet cannot be restored during a deploy.

**Regression.** An independent model tester of the operator commands named a cell that the backup lacked. The restore failed, but had
imported the schema, and a later compatible version refused to start. The first request now only checks, and the import follows
the wait of 20 s, just before the first write. Tests: `RestoreCommandIT.restoreOfAbsentCellLeavesSchemaUnchanged` and
`importsSchemaOnlyAfterCellIsFoundAndBeforeItsWrite`.
