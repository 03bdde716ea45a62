# A removed field could not return in one of a state's classes

**Found by** an independent model tester of the schema check and cell code. It was a regression within this release.

**Symptom.** Two records opened one state, and version 2 removed `cents` from both with `@Replaces`. Version 3 added it to one of them, and was refused as a rename of `cents` to `cents`.

**Cause.** The [check of the class counts](rename-in-one-class.md) used the last count of a member that was already recorded as removed.

**Fix.** `SchemaComparison` skips that check for such a member. Its type is still compared.

**Test.** `SchemaCheckTest.acceptsRemovedComponentThatReturnsInOneClass`, which failed before. On real nodes, the tester's two sequences start and read the old value.
