# A library's cache added another type's state to the schema

**Found by** an independent model tester of the schema check and cell code. It was a regression within this release.

**Symptom.** A helper class had a `FastDateFormat` constant and the booking cell's lambda. The cart called a static method of it, and had its own `FastDateFormat`. Both states had one name.
A version that added a `long` to the cart was refused. On a bucket of 83c3b02, one that renamed a field which both states have started, and read a stored 500 as 0.

**Cause.** [Every insertion into a collection](untyped-registry.md) counted as a registration, also that of a cache which gets no object of the initializer.

**Fix.** `InitializerEffects` takes an insertion for a cache's if its method is in another class, returns an object, and has only parameters such as strings, numbers and locales. An instance method
that fills a static collection can register its receiver, so it is excluded. A cache counts only if its declared type names a class that the initializer's class instantiates.

**Test.** `SchemaCheckTest.ignoresInitializerThatFillsASharedCache`, whose two cases failed before. Two further cases of `checksStateOfObjectInARegistry` guard the registries.
On real nodes, both renames are refused, and the valid version starts with each of the tester's ten idioms.

**What remains.** A cache whose lookup takes a `Class` or another object still counts as a registry. `ignoresInitializerThatFillsASharedCacheByClass` is expected to fail.
