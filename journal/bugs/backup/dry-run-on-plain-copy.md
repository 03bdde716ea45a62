# A dry run accepted a recent plain copy as the fleet's bucket

**Found by** a model that listed the caveats of 0.4.0. A second reader proposed the fix.

**How it showed.** By reading: `restore --delete-newer --dry-run` with a copy as `--bucket` would list the copy's cells, and so omit newer ones that the real run deletes.

**Cause.** A dry run writes nothing, and identified the bucket by the node's current lease. A copy has that until the next renewal.

**Fix.** `/v1/restore/status` also returns `originDateSeconds`, and the command compares it with the date of `origin` in `--bucket`. A node of 0.4.0 sends none, and only the lease is then checked.
The origin that `fleet` records was rejected, because a fleet without an id has none.

**Cost.** One GET per request for the status or the record of a restore.

**Test.** `RestoreBucketIdentityIT`, which was not run without the fix.
