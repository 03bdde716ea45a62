# A copy with the same name on another store ran tasks

**Found by** a model's independent test, `plain_copy_runs_tasks`.

**Symptom.** A bucket was copied object by object to the same name and prefix on another store. A node on the copy charged a card without `tasks resume`.

**Cause.** `TaskGate` compared only the name and prefix, and recorded them only after finalization.

**Fix.** The settings record the [bucket's origin](../../bucket-origin.md), which includes a date that the store assigns. Nodes record it before finalization too: 0.3.0 ignores both objects.

**Cost.** One GET per incarnation. After a move to another store, tasks wait for `tasks resume`, as after a move to another name.

**Test.** `TaskGateTest.opensOnlyForRecordedBucketUntilCopyIsResumed`.
