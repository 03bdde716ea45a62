# The schema check missed a rename in one of the classes that open a state

**Since fixed** by [recording each class](../../schema-enforcement.md), which replaced the class counts.

**Found by** reading the [scan of enums](uncalled-enum-code.md). 83c3b02 has it too.

**Symptom.** A cart read a constant of an enum whose lambda opens the booking cell's state. Both states had one name, and both records a field `cents`. A version that renamed the
cart's field started, and read a stored 500 as 0. The test kit accepted the same rename if a cell type itself opens one state with two records.

**Cause.** A state's members are the union of those of its classes, so the other class kept the old name in the schema, and the rename looked like an addition.

**Fix.** For a state with several classes, the schema records how many have each member (`class_count`). A new version is refused if fewer classes have a member, more lack it,
and its parent has a new member. Adding or removing a whole class changes only one of the two counts. The count is not part of the fingerprint, so an unchanged application and
a rollback start as before. The schema of an application whose states each have one class does not change.

**Test.** `SchemaCheckTest`: four cases of `checksComponentThatTheStateOfASharedEnumHasToo` and two of `checksStateThatSeveralClassesOpen` failed before; their other cases are valid deploys.
`SchemaUpgradeTest.recordsClassCountsOfUnchangedApplicationOnce` covers the upgrade. On real nodes, the unchanged application moved between 83c3b02 and this release in both directions,
the rename was refused after each upgrade, and it started with `@StoredAs`.

**What remains.** A removal from one class, and a rename to a name that another class has, leave the fingerprint unchanged, so neither is checked. A later addition then completes a rename unnoticed.
With the counts in the fingerprint, a version that ran only on 83c3b02 would be checked as a new one, and could be refused in an upgrade or a rollback. Removing the other type's lambda from the scan
has the same effect, since 83c3b02 included it. `refusesRenameOverTwoDeploysBesideAnotherClass` and `refusesRenameToAComponentOfAnotherClass` are expected to fail.

An independent model tester of the schema check found that a class which the same deploy adds or removes can cancel the rename in the counts, so it is missed as before. States with computed names
share one path, so replacing one by another can be refused as a rename, which 83c3b02 accepts. No fix was tried; `refusesRenameInADeployThatAddsAClass` and
`acceptsReplacementOfAStateWithAComputedName` are expected to fail. The counts also refused a [returning field](returning-field.md), and refuse [some backups](../backup/restore-class-counts.md).

**Cost.** A valid version that removes a member from one class, and adds another beside it, needs two deploys. `schema` has a new field, which the first upgraded node writes.
A node of 83c3b02 erases it when it starts, until the next node of this release starts.
