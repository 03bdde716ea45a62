# A copy of a class with a renamed component read 0

**Found by** an independent model tester of the schema check.

**Symptom.** A state was opened with `Profile(cents, count)`. The next version also opened it with `Copy(amount, count)`. It started, and the copy read
`amount` as 0 beside the stored `cents`.

**Cause.** A recorded class is compared with its successors only. `Profile` was its own successor, so nothing was compared with `Copy`, and the union merely gained a member.

**Fix.** `AddedClassCheck` refuses a new class that introduces a component and lacks a recorded one of that type, which is the rule for a class that loses one
member and gains another. `@StoredAs` or `@Replaces("type.state<Copy>.cents")` says which was meant. A view with a subset of the members needs nothing, and neither does a
component that an existing class gains in the same version.

Demanding an annotation for every added class was rejected: most are views, which cannot hide a rename. Computed names and first opens are exempt, since an
unchanged application can present unrelated classes there in any order.

**Test.** `SchemaCheckTest`: `checksCopyOfAClassBesideItsOriginal` and `checksStateThatSeveralClassesOpen`, with five rows that failed before.
