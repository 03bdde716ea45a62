# A dry run of `restore` accepted another fleet's bucket

**Found by** an independent model that tested the restore.

**How it showed.** `restore --dry-run --delete-newer` with a wrong `--bucket` listed the wrong newer cells, and exited with 0.

**Cause.** A real run recognizes the bucket by the record that it has just written through its node. A dry run writes none.

**Fix.** The node reports the stored version of its lease, and the bucket must have that version or a later one. Clients use the same fact to tell a fleet from
its copy. Comparing the unchanged restore record would not do, since it is absent in all fleets that were never restored. A plain copy that is newer than the
node's last renewal passes, and is at most that old.

**Test.** `RestoreMessagesIT.refusesBucketOfAnotherFleetAndSourceThatIsNoBackup`.
