# The schema check missed state that an enum constant from `valueOf` opens

**Found by** an independent model tester of the programming model.

**Symptom.** Each constant of an enum opened its own state, and the cell got the constant from `valueOf`. A version that renamed a field of that state
started, and read a stored 500 as 0.

**Cause.** Only a static initializer creates the constants, and the call graph followed one only at a read of a static field.

**Fix.** The [second scan](unscanned-state.md) also covers the constants of every enum whose class literal
occurs, as in `valueOf` and `EnumSet.allOf`. Following that of every class [was undone](foreign-initializer-state.md). The first scan is unchanged, so a version that ran on 83c3b02 is still recognized by its fingerprint.

Following that whole initializer refused valid versions, and [was refined](uncalled-enum-code.md).

**Test.** Two cases of `SchemaCheckTest.checksStateThatIsOpenedIndirectly`, which failed before.

**Cost.** The scan's additional time was not measured.
