# The documented removal of an argument's field blocked alarms and messages

**Found by** an independent model tester of upgrades: `emptied_optional_blocks_alarm`.

**Symptom.** A field became `Optional`, stayed empty, and was then removed. Alarms of the second version failed in the third with `auditId: unknown name`.

**Cause.** A [widened `Optional`](../../widened-optionals.md) is stored as `null`, and a stored argument refused every unknown name.

**Fix.** A stored argument skips an unknown member that is `null`, as state does. It holds no data, so nothing is lost. A client's request is still refused.

**Test.** `PendingWorkSchemaTest.firesAlarmWhoseRemovedComponentIsEmpty`.
