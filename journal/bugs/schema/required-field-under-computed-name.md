# A required field could be added under a computed state name

**Found by** an independent model tester of upgrades: `computed_state_required_field`.

**Symptom.** Version 2 added an `Instant` to the record of `"day-" + day`, started, and answered 500 for each existing record.

**Cause.** The union of a pattern's classes has no required members, since each class may have states of its own. The comparison of one class with its earlier layouts relied on the union for them.

**Fix.** That comparison checks required components under a pattern itself. It lets a version remove one once a recorded layout has made it `Optional`, which a reflectively opened state could not do either.

**Test.** `ComputedStateNameTest.checksRequiredComponentUnderComputedName`.

**Rejected.** Marking them in the union, which would change the fingerprints of 0.4.0, and refuse a second class with its own states.

**What remains.** Unlike the union, this check does not notice that the version with the `Optional` was rolled back. The version before it then answers 500 for a value without the field.
