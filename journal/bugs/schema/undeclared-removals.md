# The schema check guessed which removals were renames

**Found by** an independent model tester of deploys. The rename over two deploys was a documented limit.

**Symptom.** These versions started, and read a stored 500 as 0 or a cart as empty: one that moved a record's list into a map of that name; one
that renamed a field to a name which a withdrawn version had added; and the second of two that removed a field and added it under a new name.
Two more started and then failed. One removed an `Instant` from a stored record, so the previous version could not read its entries. One added
an `Instant` to a handler's argument, so the pending alarms never fired.

**Cause.** A removal was refused only beside an addition that looked like its other half. A component without an empty value was checked only
when it was added, and only in state.

**Fix.** A new version must name in `@Replaces` every recorded member that it lacks. The rule ignores the `removed` flag, which rollbacks and
restarts made unreliable, so the annotation stays in the code. A component without an empty value must be `Optional` before it is removed.
Both rules for such components also cover the arguments of handlers, and of commands that a method reference has named in any recorded version.
A version whose fingerprint is recorded is still accepted unchecked, and writes nothing. The flag for such methods is
therefore not part of the fingerprint, and is recorded with the next new version.

**What no check can detect.** In each case the node has the same input as for a valid deploy.

- Two fields of one type that swap names: the schema is equal to that of the unchanged application, and JSON has no order of components.
  The class files are those of a version that only reorders the two, which is valid. Recording the order would refuse that version, and
  a rollback to one that ran on 83c3b02 with another order, since no release has stored any. `checksRecordComponents` has that valid deploy, `long x, long y => long y, long x`,
  which differs from `refusesSwappedNames` only in the choice of names, so no check passes both.
- State that is opened only through reflection: the name and class can be computed from a request. An attempt treated each `Method.invoke` as opening any state with any
  storable class literal. It refused the rename, but also a valid version that used reflection to format a value (`ignoresReflectionThatOpensNoState`), and it would still miss a computed class. It was undone.
- A rename in the deploy that upgrades from 9fe86a9, or after `schema` was deleted: nothing is recorded. A stored value with one missing and one
  unknown member is also what a valid removal and a later addition leave. Refusing to start would block every upgrade from 9fe86a9.

**Test.** `SchemaCheckTest`. Its `refusesSwappedNames` and `refusesRenameInStateThatIsOpenedByReflection` are expected to fail.

**Cost.** Every removal needs an annotation, also one from before this change and one of a member of a withdrawn version. A rollback to a version
that never ran on the bucket since it has had a schema is checked like an upgrade. Removing a required component takes two deploys.
