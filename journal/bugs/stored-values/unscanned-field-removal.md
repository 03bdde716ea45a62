# A field that was removed from a reflected state blocked commands

**Found by** a model's check of the refusals of newer fields; it was KI-4.

**Symptom.** A version removed a field, without `@Replaces`, from a state that only reflection opens. It was accepted, and its copies of those records got `newer_state` for good.

**Cause.** Such classes are recorded at their first open, in any order, so a class that lacks a member could belong to a rollback.

**Fix.** The schema now has the order in which versions first started. A version that lacks a member of an earlier version's class is refused like any undeclared removal: at its start if the class keeps its name, and otherwise at the first open.
The remedy that it prints, `@Replaces("state<Class>.member")`, now also ends `newer_state`.

**Test.** `UnscannedStateTest.refusesRemovalOfFieldWithoutReplaces` and `copiesRecordWhoseFieldWasRemovedAsTheRefusalAdvises`. They replace the test that expected the copy to succeed without a declaration, which
would have needed the drop that [loses newer fields](reverted-replaces.md).

**Rejected.** A member that no version has recorded could count as abandoned, after another read of the schema. That serves only data of 0.1.0, and would drop real fields after a loss of the schema.

**What remains.** A removal that an earlier release has accepted needs `--replaces`. Until a node has seen all the classes that open a state by reflection, their members count as newer.
