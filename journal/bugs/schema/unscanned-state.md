# The schema check missed state that a decoded value opens

**Found by** an independent model tester of deploys.

**Symptom.** The method of an enum constant opened the state, and the constant came in an argument. A version that renamed a field of that state
started, and read a stored 500 as 0. A record that was called through an interface, and `context::openValue`, were missed too.

**Cause.** The call graph took a class for instantiated only if cell code has a `new` for it, but the codecs create records and enums.

**Fix.** A second scan adds the methods of all argument and stored types, until it finds no further stored type. A method reference to
`openValue` or `openMap` counts as a call with unknown arguments.

More members change the fingerprint, so an unchanged application would have been checked as a new one, and could have been refused in the middle of
an upgrade. A node therefore also computes the fingerprint of the first scan, which is that of 83c3b02, and accepts a version that is recorded
under it. That holds only once for each such fingerprint: otherwise the renamed version, which has the same one, would pass too. So of two versions
that ran before the upgrade and differ only in the newly found members, the second to start is checked like a new one.

**Test.** `SchemaCheckTest.checksStateThatIsOpenedIndirectly`, whose four cases failed before. `SchemaUpgradeTest` has a fingerprint that was computed by
a build of 83c3b02.

**Cost.** `schema` has two new fields, which 83c3b02 ignores. The scan's additional time was not measured.
