# A rebuilt ownership record never purged a deleted cell's results

**Found by** a model's independent test (`lost_record_keeps_deleted_results`).

**How it showed.** A command returned an address, its cell was deleted, and the shard's record was lost before the purge. 13 minutes later the address was still in the layer that `accept-loss` had written.

**Cause.** The purge dates were lost with the record. The command derived new ones only from the changes that were in no layer, and its rewrite keeps all idempotency records.

**Fix.** It also derives them from each rewritten cell that has been deleted and has such records. Dropping the records at once was rejected, because a repeat would then lose its reply.

**Cost.** A cell that was deleted long ago and has a recent reply gets one needless purge.

**Test.** `AcceptLossIT.schedulesPurgeOfDeletedCellInRebuiltRecord` fails without the fix.
