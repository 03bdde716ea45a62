# `StoredValue.get` shared its mutable default

**Found by** an independent model tester of cell code: `default_value_aliasing`.

**Symptom.** Code that changed the `byte[]` of an unset value changed the default, for later reads and, with a constant, for other cells.

**Cause.** `get` decodes a copy of a stored value, but returned the caller's instance of the default.

**Fix.** If the type can contain an array or a collection, `get` encodes and decodes the default, so it behaves like a stored value. Other types are immutable, and are returned as they are.

**Test.** `StoredValueTest.returnsCopyOfMutableDefault`.

**Cost.** One encoding and decoding for each such read. The collections of a default are now unmodifiable, like those of a stored value.
