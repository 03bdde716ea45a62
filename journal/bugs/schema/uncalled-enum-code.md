# A valid version was refused for a lambda of an enum that it never calls

**Found by** an independent model tester of cell code and memory. It was a regression; 83c3b02 does not have it.

**Symptom.** A version added an `Optional` enum to a cart's argument. A lambda of that enum opens the booking cell's state, which has the same name as the cart's. The node exited with
"Stored values lack cart.state.day".

**Cause.** The [second scan](unscanned-state.md) took all instance methods of a decoded record or enum for called, and [an enum's initializer](enum-lookup-state.md) with all its lambdas.

**Fix.** A method of such a type counts once the cell's code calls it, also through an interface or in a constant's body. So does each that [an interface of the JDK declares](jdk-interface-methods.md). A lambda that
a constant passes to the constructor counts once its field is read (`ConstantLambdas`). The first scan, and so the fingerprint that 83c3b02 recorded, is unchanged. The tester's case passes.

**What remains.** A read of any other field that can hold code, such as a list, still counts the whole initializer. So does a read of a constant, as on 83c3b02. The foreign state can then refuse a valid
version, or hide the removal of a member if both states have the same name and that member. A [rename in one deploy](rename-in-one-class.md) is refused. `SchemaCheckTest.ignoresUnusedLambdaOfAnEnumWhoseCollectionIsRead` is expected to fail.

**Test.** `SchemaCheckTest`: `ignoresUnusedLambdaOfAnEnumInAnArgument` and the five cases of `ignoresUncalledMethodOfADecodedType`, which failed before. The ten cases of
`checksStateThatADecodedTypeOpens` pass before and after: they guard against missing state that is opened.

**Cost.** The scan's time was not measured by itself.
