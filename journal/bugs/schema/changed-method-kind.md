# A method that changed its kind stranded its pending work

**Found by** an independent model tester: `callee_becomes_deferring`.

**Symptom.** A callee began to return a `CommandReply`. The version started, and the pending call failed without end with "has no command", which was untrue. So did a deferring handler that became `void`, and
a handler that became a task. A handler that gained an outcome parameter was refused with the impossible advice to make `@outcome` `Optional`.

**Cause.** The schema had a method's name and argument only.

**Fix.** It [records the signature](../../method-signatures.md), and each of these changes is refused with its remedy. Where a rollback still leads there, the error names the kind that the work needs.

**Test.** `PendingWorkSchemaTest`: `refusesChangedCallee`, `refusesChangedMethod`, `acceptsChangeThatNoPendingWorkDependsOn` and `explainsWhyCallWaitsAfterRollback`.

**Cost.** Such a change needs a new stored name even if no work is pending.
