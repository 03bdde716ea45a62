# One delayed roll-up kept commands refused for up to 30 s

**Found by** the simulator, in 1 of the first 200 seeds in which a backlog could fill.

**How it showed.** After the faults had ended, a node refused all commands with 429 "limit of log bytes" until its next periodic checkpoint.

**Cause.** The lease drops a roll-up only whole. While the store delays one roll-up and a checkpoint, the records of the next roll-up can reach three quarters of the budget. One recent record of an idle shard then retained all
of it. That shard's checkpoint was not due, because the scheduler counted only the log bytes after that record.

**Fix.** A checkpoint is also due if the published roll-ups that its shard retains take half of the budget. Ordinary roll-ups have at most an eighth, so the existing trigger at a quarter comes first.

**Test.** `RetainedRollUpTest`, with the real minimum budget of 16 MiB, fails without the fix.

**Cost.** None was measured. After such a delay, idle shards are checkpointed earlier.
