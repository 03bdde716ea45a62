# A changed result gave a handler a `Success` with zeros

**Found by** an independent model tester who built an application as a new user: `changed_task_result_type`, `changed_callee_result_type`.

**Symptom.** Version 2 changed the result of a task or callee and added a handler for it, as the manual said. The pending old handler recorded a charge of 19.90 as `Receipt[paymentId=, chargedCents=0]`.

**Cause.** The schema had a result only under its handler, and the handler skipped unknown members and read missing ones as zero.

**Fix.** The schema [records each method's result and its possible handlers](../../method-signatures.md), so that version refuses to start. A handler also waits, with the member's path in the error, if a
result lacks a component that no version of that handler has lacked.

**Test.** `PendingWorkSchemaTest`: `refusesChangedCallee`, `refusesChangedMethod` and `keepsResultOfAnotherTypePending`.

**Cost.** Each result, of at most 8 KiB, is parsed twice. A result that was stored before 0.4.0 saw a plain field added to it, and is still pending at the upgrade, waits until that field is `Optional`.
