# A call's result dropped a newer field

**Found by** an independent model tester who built an application: `call_result_drops_newer_field`.

**Symptom.** After a rollback, a callee removed a booking and returned it, and the caller stored it without its phone number.

**Cause.** Only arguments were checked.

**Fix.** A callee gets `newer_state` if it removes a record with a newer field and returns any data, or if its result can contain the class of such a record. It may return the record that it has updated.

**Test.** `NewerFieldPropertyTest.callIsRefusedOrKeepsEveryFieldWithItsRecord`, which 26 of 100 seeds failed before, and `SingleRecordUpdateTest`.

**Rejected.** Refusing every result after a read, as for arguments, would stop each price query and reservation between cells during a rollback. Exempting every callee that updates
the returned class would accept one that stores a new guest and returns the previous one.

**Cost.** Such calls wait for the new version. A result of another class that a callee copies from a record, without removing that, still lacks the field, as a client's result does.
