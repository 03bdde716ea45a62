# Three gaps of the strict schema check

**Found by** an independent model tester of the fixes to cell execution. Each repeated 2 of 2 times on real processes.

**A removal was accepted.** An argument's field counted as optional by its widest recorded type, also if that version was withdrawn. The
next version removed the field, and the running one could not have read its messages. The recorded member now has `required` set while the
version that started last needs a value, as a component of state always had. 83c3b02 ignores that flag and clears it, and fingerprints are unchanged.

**A declared removal was refused.** A known version cleared `removed` from its members but never set it, because the members that it lacks
may be those of a later version. So after a restart of the earlier version on 83c3b02, a required field counted as in use for good. No version can add a
required component to stored state, so a known version that lacks one has removed it, and now records that. This does not hold for an argument,
to which 83c3b02 let a version add one: that field must still be `Optional` for one deploy.

**A rollback is refused (cannot be fixed).** A fingerprint of 83c3b02 counts only for the first version that has it. Take two versions that differ only in state that
the older scanner missed. That release writes the same `schema` whether the second has run or not, and nothing else in the bucket lists past
versions. So the rollback has the same input as a new version that renames a field of such state, which must be refused
(`SchemaCheckTest.checksStateThatIsOpenedIndirectly`). The refusal names the `@Replaces` with which the version starts.

**Test.** `SchemaKnownIssuesTest`. The tests of the first two failed before, and that of the rollback is expected to fail.

**Cost.** In these two histories, the start of a known version writes `schema` once.
