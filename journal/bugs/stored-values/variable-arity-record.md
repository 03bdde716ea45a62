# A record with a `byte...` component could not be read

**Found by** an independent model tester of cell code: `varargs_record_unreadable`.

**Symptom.** The write was acknowledged, and each read threw `ClassCastException`.

**Cause.** `asType` on a method handle of variable arity collects the array into another array.

**Fix.** `Handles`, which creates every handle to application code, gives each a fixed arity. The stored JSON was intact.

**Test.** `StoredValueTest.readsRecordWithVariableArityComponent`.
