# `doctor` passed a bucket on which no node started

**Found by** an independent model tester of backups.

**Symptom.** With one altered byte in `schema` or `backup-request`, or without an owner's marker, `doctor` exited with 0 while `backup`
failed. Of 90 damaged segments it named one.

**Cause.** It verified only what a read of the cells needs. The read of a log ends at its newest segment, which names the others.

**Fix.** It verifies those three objects, the logs of members that own no shard, and every listed segment of a damaged log. A missing
`schema` is damage if a lease shows that one was recorded, and otherwise a warning.

On MinIO, `doctor` also stopped at the first layer that the store could not read, because the commands' retry limit of 30 s ended the
repeated reads. That limit no longer applies to a ranged read while other reads succeed.

**Test.** The `doctor` tests of `BucketCommandsIT`, and `RetryLimitingStoreTest.failsRangedReadOnlyOnceNoOtherReadSucceeds`. Those of
the objects above failed before. The tester's script passes.

**Cost.** A few more GETs.
