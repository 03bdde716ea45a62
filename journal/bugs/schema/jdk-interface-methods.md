# A shared record that implements an interface of the JDK hid a rename

**Found by** an independent model tester of cell code and the schema check. It was a regression; 83c3b02 does not have it.

**Symptom.** Two cell types took `record Amount(long cents) implements Serializable`. Only the booking called its method that opens state, whose name and one field the cart's state has too.
A version that renamed the cart's field started, and read a stored 500 as 0. The other type's state could also refuse a valid version.

**Cause.** The JDK can call a decoded instance through its interfaces, so [the scan](uncalled-enum-code.md) took all its instance methods for called.

**Fix.** It takes only those whose name such an interface declares or inherits. The fingerprint that 83c3b02 recorded is unchanged.

**Test.** `SchemaCheckTest.ignoresUncalledMethodOfADecodedType`, whose cases with `Serializable` and `Comparable` failed before. Three further cases of `checksStateThatADecodedTypeOpens` pass before
and after: they guard against missing state that the JDK's call opens. The tester's case passes.

**Cost.** The scan loads those interfaces, without initializing them.
