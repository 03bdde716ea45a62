# A record inherited the newer field of one that it overwrote unread

**Found by** a model's reading of the manual, and shown by an independent model tester: `overwrite_inherits_newer_field`.

**Symptom.** After a rollback, `put(9, new Booking("Bob"))` gave Bob the phone number of Alice.

**Cause.** Every write to an existing key counted as an update.

**Fix.** A new instance inherits in a map entry, element or `Optional` only if the command has read that key. Otherwise it gets `newer_state`. A `StoredValue` is one record for good, so `set` without `get` remains an update.

**Test.** `REFUSED_OVERWRITE_UNREAD` of `NewerStateTest`, and `NewerFieldPropertyTest`.

**Rejected.** Dropping the field equals what the new version does for the same request, but loses it when a client reads a record from the old version and sends it back. Refusing the `set` of a value too
failed `UpgradeTest.oldVersionKeepsNestedFieldThatItDoesNotKnow`, the plainest update there is.

**Cost.** After a rollback, a `put` over an unread record with a newer field waits, even if it means the same record. [Other replacements cannot be detected](../../newer-members-per-command.md#what-cannot-be-told-apart).
