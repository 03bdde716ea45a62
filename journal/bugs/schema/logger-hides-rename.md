# A logger in a utility class hid a rename from the schema check

**Found by** an independent model tester of the fix for [registered objects](foreign-initializer-state.md). It was a regression; 83c3b02 does not have it.

**Symptom.** A utility class had an SLF4J logger, and a constant lambda that opens the booking cell's state. A cart with a state of the same name called another method of that class, and had a logger too.
A version that renamed the cart's `cents` started, and read a stored 500 as 0.

**Cause.** `LoggerFactory.getLogger` assigns a static field, which the cart's own logging reads. The scan took that for a registration, and added the lambda's state to the cart, where the booking's `cents` hid the removal.

**Fix.** A field counts as a registry only if its declared type, or a type argument, is a type of a lambda or application object that the initializer's class creates. The tester's case passes.

**Test.** `SchemaCheckTest.refusesRenameBesideAnInitializerThatInitializesALibrary`, which failed before.

**Cost.** A registry that is declared with `Object` or a type variable is missed again, as on 83c3b02. The manual forbids mutable static state.
