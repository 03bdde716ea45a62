# A valid version was refused for state that only another cell type opens

**Found by** an independent model tester of the [scan of static initializers](bug-enum-lookup-state.md). It was a regression; 83c3b02 does not have it.

**Symptom.** A cart called a static helper of a class that also had a static lambda, with which only the booking cell opens its state. Both states had one name.
A version that added a `long` to the cart exited with "Stored values lack cart.state.start".

**Cause.** The scan followed the initializer of every class whose code runs, with all its lambdas.

**Fix.** That rule is undone. The scan follows an initializer at a read of a static field, and for an enum's class literal.

**What remains.** As on 83c3b02, the scan misses an object that an initializer registers in another class, if the cell reads no static field of the first.
Telling it from an unused lambda takes an analysis of the data flow. `SchemaCheckTest.refusesRenameInStateThatAnInitializerRegisters` is expected to fail.

**Test.** `SchemaCheckTest.ignoresUnusedLambdaInTheClassOfAStaticHelper`, which failed before.
