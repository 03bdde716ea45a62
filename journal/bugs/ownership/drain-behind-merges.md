# A drain waited for compactions and splits

**Found by** independent model testers of stress and of cell state.

**How it showed.** On store links of 4 to 5 MiB/s, drains took 57 to 66 s.

**Cause.** A merge holds its shard from before it waits for the buffers, and nothing cancelled it.

**Fix.** While a node releases its shards, `Checkpointer` abandons each merge that has not sent its ownership record, and deletes
its layers later. One that has sent it must finish, since the record decides.

**Test.** Both variants of `AbandonedMergeTest` fail without it. On real processes the drains took 4.2 and 13.3 s (1 run each).

**Cost.** The next owner repeats the merge.
