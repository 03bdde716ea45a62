# A rollback to a version that only an earlier release had run was refused

**Found by** a model's review of the schema check; it was KI-12.

**Symptom.** Two versions differed only in what the earlier release did not record. After the upgrade, the second of them to start looked like an incompatible change.

**Cause.** Both had one fingerprint, and only the first was accepted unchecked.

**Fix.** Leases are never deleted, and have the version's label. `schema` now lists the labels that have started on this release, so a lease with another label is from an earlier one. If the check refuses a version
whose members are recorded, the node looks for such a lease, and then accepts the version (`EarlierReleaseCheck`). The first version on this release gets no such exemption, because a fleet that never changes its label would always have it.

**Test.** `SchemaStoreTest.acceptsRollbackToVersionThatDiffersOnlyInIndirectlyOpenedState`, which replaces the expected failure of that name.

**Cost.** One write of `schema` for each new label. Such a refused start reads all leases. Other code under a label that only an earlier release has run is accepted once if its members are equal; the manual forbids reusing a label.
