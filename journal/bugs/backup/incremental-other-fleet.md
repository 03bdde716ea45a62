# An incremental backup replaced the backup of another fleet

**Found by** a model's independent test, `incremental_backup_of_other_fleet`.

**Symptom.** Two fleets had the same bucket name and prefix on two stores. The second one's backup to the first one's prefix exited with 0, and the first fleet's cells were gone from it.

**Cause.** The mark named the source only by its URL.

**Fix.** The mark also has the fleet's id, and a source with another id or none is refused before any write. That includes a fleet that has started again on an emptied bucket.
A mark without an id, from 0.4.0 or from a fleet without `init`, adopts the next source's.

**Rejected.** Comparing endpoints: one store has several, such as a proxy's.

**Test.** `IncrementalBackupTest.refusesCopyOfFleetWithSameNameAndOtherId`.

**Cost.** One GET. A damaged object `fleet` now fails an incremental backup.
