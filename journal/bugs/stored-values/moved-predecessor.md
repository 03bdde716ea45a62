# A new record inherited the newer fields of one that had moved

**Found by** an independent model tester of the refusals of newer fields.

**Symptom.** After a rollback, the old version ran `put(12, get(9)); put(9, new Booking("dave"))`. Both Alice at 12 and Dave at 9 then had Alice's phone
number. A new revision that wrapped the previous one got its author, and two rebuilt entries of a `Map` within one value exchanged their numbers.

**Cause.** A new instance was ambiguous only after a read of another key or a removal. These commands read one key and remove nothing.

**Fix.** `AmbiguityCheck` refuses a command in which one newer member both moves with a decoded instance and is inherited by a new one, in either order. It compares
positions and not content, because two records can have equal members. It also refuses several rebuilt entries in one `Map`, as it does in a `StoredMap`.
The price is that an old version cannot rebuild all entries of such a `Map`, or keep a copy of a record while it updates the original.

**Test.** Six edits of `NewerStateTest`, and `DomainTypeUpgradeTest.refusesNewRecordThatWrapsItsPredecessor`, which failed before.
