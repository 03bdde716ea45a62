# The Java client rounded numbers into OptionalDouble and arrays

**Found by** an independent model tester, with the case `java_client_rounds_decimal`.

**Symptom.** 123456789012345678.91 became 1.2345678901234568E17 without an exception.

**Cause.** Jackson's deserializers of `OptionalDouble`, `double[]` and `float[]` bypass the client's exact ones.

**Fix.** These types, `OptionalInt` and `OptionalLong` are read as their boxed forms.

**Test.** `DomainTypesTest.refusesNumberThatPrimitiveContainerWouldChange`.
