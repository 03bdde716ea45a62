# `StoredValue.get` shared its mutable default

**Found by** an independent model tester of cell code: `default_value_aliasing`.

**Symptom.** Code that changed the `byte[]` of an unset value changed the default, for later reads and, with a constant, for other cells.

**Cause.** `get` decodes a copy of a stored value, but returned the caller's instance of the default.

**Fix.** If the default contains a modifiable array or collection, `get` encodes and decodes it, so it behaves like a stored value. Any other default is returned as it is.

The first fix decided by the type, and so also copied a record with `List.of()`. An independent model tester showed that this broke programs of 0.4.0: a default that served as a sentinel was no longer `==`, so
a creation answered "exists already", and a default with an infinite `double` could not be read.

**Test.** `StoredValueTest.returnsCopyOfMutableDefault` and `returnsUnmodifiableDefaultItself`.

**Cost.** One encoding and decoding for each such read. The collections of such a default are now unmodifiable, like those of a stored value.
