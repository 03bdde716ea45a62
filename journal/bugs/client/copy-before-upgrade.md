# A plain copy of a bucket of 0.4.0 passes for the original (KI-95, open)

**Found by** a model's independent test `copy_before_upgrade`.

**Symptom.** Under the same name on another store, the copy accepted the original's token and charged a card. With paused tasks it accepted the token under another prefix too.

**Cause.** Release 0.4.0 records no [origin](../../bucket-origin.md), so the first bucket that a new node sees adopts the id and the tasks. Paused settings that name another bucket are also those of a backup with its own id.

**Not fixed.** Refusing those would stop the upgrade of every staging fleet that runs on a backup. No other fix was tried. The manual states the limit.

**Test.** `TaskGateTest.staysClosedInCopyOfBucketOfPreviousReleaseUnderSameName` is expected to fail.
