# Methods of a package-private superclass were not served

**Found by** an independent model tester of the programming model.

**Symptom.** A public cell class extended a package-private class with annotated public methods. The node became ready, but they got 404
`unknown_method`, and `setAlarm` for the inherited handler got 500.

**Cause.** The compiler gives the subclass a bridge for each such method, and `getMethods` returns only the bridge. All bridges were dropped.

**Fix.** An annotated bridge is resolved to the superclass's method. An annotated method of a superclass that is not public now stops the start, as one of
the cell class does. The check for non-final static fields was not extended to superclasses: it would refuse valid applications that run today.

The methods are [newly found members](../schema/unscanned-state.md) of the schema, so the unchanged application is still recognized.

**Test.** `InheritanceTest`, whose two tests failed before.

**Cost.** None.
