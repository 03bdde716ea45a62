# `restore --delete-newer` deleted new cells in a shard that `accept-loss` had repaired

**Found by** an independent model tester of both fixes, before their release (`delete_newer_after_accept_loss`).

**How it showed.** Of 600 cells that clients created during a restore, all 29 in the repaired shard were deleted, with exit code 0.

**Cause.** In such a shard, a cell's first write stores the floor as its last sequence number. The restore took any stored sequence number for a sent message, and keeps only new cells without messages.

**Fix.** Both checks for messages count the sequence numbers from the floor.

**Test.** `LostCellTest.newCellOfRepairedShardCountsAsHavingNoMessages`.

**Cost.** None.
