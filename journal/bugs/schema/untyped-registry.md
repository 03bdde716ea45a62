# The schema check missed state in a registry whose type does not name its objects

**Found by** an independent model tester of cell code and the schema check. It was a regression within this release; 83c3b02 has the bug too.

**Symptom.** A static initializer registered its lambda or class in a `Map<String, Object>`, a `Map<String, Class<Slot>>`, a generic `Registry<T>` or a wrapping `Entry`. A version that renamed
a field of that state started, and read a stored 500 as 0.

**Cause.** A [registration](foreign-initializer-state.md) counted only if the field's declared type named a class that the initializer's class instantiates. That condition was meant for the lazy
initialization of a library, such as a logger's.

**Fix.** It now applies only to an assignment that can be one: in another class, and in a method that has no parameter or also reads the field. An insertion into a collection counts, [except in a cache](cache-as-registry.md).

**Test.** `SchemaCheckTest`: five further cases of `checksStateOfObjectInARegistry`, and `refusesRenameInClassThatAnInitializerRegisters`, which failed before. On real nodes the tester's four
idioms are refused, and a valid version beside a constant of Guava (three idioms) or an SLF4J logger starts.

**Cost.** If an initializer fills a shared cache that a cell type reads, and that is not recognized as one, all its lambdas count as that type's again. The scan's time was not measured.
