# A fleet that was replaced during a rollback started no task after the upgrade

**Found by** a model's independent test `replaced_during_rollback`.

**Symptom.** Release 0.4.0 replaced a fleet by its backup, under the same name on another store. A new node refused that bucket, and after `init --fleet-id` it started no task.

**Cause.** Release 0.4.0 preserves `task_origin`, whose location still matches, so the bucket looks like a plain copy.

**Change.** The upgrade guide now names this case and `tasks resume`. The code is unchanged, and there is no test.
