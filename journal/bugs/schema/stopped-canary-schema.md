# A stopped canary let the next version remove a required field

**Found by** an independent model tester of the programming model.

**Symptom.** One node of version 2, which made an `Instant` optional, started and was stopped, as in the rollback of a surge. Version 3 removed the field and
started beside version 1, which answered 500 for each value that version 3 wrote.

**Cause.** The schema took a field for required only if the version that started last required it. That need not be the version that runs.

**Fix.** The node with which a field stops being required reads all leases, and records the other live application versions with that field. A new
version that removes it is refused while one of those has a live lease. This also covers an unfinished deploy of version 2, and nodes of earlier releases
that run version 1. A version that starts without requiring the field takes itself off the list.

**What remains.** Versions are told apart by `--app-version`, so two that are given the same one count as one. A node of 83c3b02 drops the list when it starts.

**Test.** `SchemaStoreTest.refusesRemovalOfFieldWhileVersionThatRequiresItRuns`, for state and for a handler's argument, which failed before.

**Cost.** Those two starts read every lease. `schema` has a new field, which 83c3b02 ignores.
