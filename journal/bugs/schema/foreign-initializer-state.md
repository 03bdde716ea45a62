# A valid version was refused for state that only another cell type opens

**Found by** an independent model tester of the [scan of static initializers](enum-lookup-state.md). It was a regression; 83c3b02 does not have it.

**Symptom.** A cart called a static helper of a class that also had a static lambda, with which only the booking cell opens its state. Both states had one name.
A version that added a `long` to the cart exited with "Stored values lack cart.state.start".

**Cause.** The scan followed the initializer of every class whose code runs, with all its lambdas.

**Fix.** That rule is undone. The scan follows an initializer at a read of a static field, and for an enum's class literal.

**Registered objects.** That left a gap of 83c3b02: an initializer that adds its lambda to a list of another class, so that a rename in its state went unnoticed. The scan now
also follows the initializer of a class whose code runs if, within four calls, it assigns a field of another class or adds to its collection, and the cell reads that field
(`InitializerEffects`). A collection that reaches the insertion through a local variable, a parameter or a getter is still missed; the manual forbids mutable static state.

To leave out a library's lazy initialization, the field's type then had to name a class that the initializer's class instantiates, which [missed some registries](untyped-registry.md).

**Test.** `SchemaCheckTest`: `ignoresUnusedLambdaInTheClassOfAStaticHelper`, `refusesRenameInStateThatAnInitializerRegisters` and the three cases of
`checksStateOfObjectInARegistry`, which failed before. `ignoresInitializerThatOnlyReadsASharedCollection` guards against the regression.

**Cost.** The scan's additional time was not measured.
