# `backup` could not reach another region

**Found by** an independent model tester of the store connector.

**Symptom.** With a target in another region it exited with 1, and the advice to set `AWS_REGION` would have broken the source.

**Cause.** Both clients took their region and credentials from the default chains.

**Fix.** `--to-region` and `--to-profile`. An independent model tester of backups also suspected, rightly, that `--to` was checked only against the
source's own prefixes such as `members/`. It is now refused below those of any fleet whose root record the target's credentials can
read. A store's refusal now names the key.

**Test.** `BucketCommandsIT.backupSignsForRegionAndProfileOfTarget` and `backupRefusesTargetAmongObjectsOfAnotherFleet`, which failed
before. The tester's script passes on MinIO.

**Cost.** None.
