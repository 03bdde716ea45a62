# After `accept-loss`, a slow successor served a shard without its owner's last writes

**Found by** a model that read [prepared claims](../../prepared-claims.md), and reproduced by another, before either feature was released.

**How it showed.** In virtual time, a successor had prepared its claim, and then learned neither of the recovery nor of the claim that another node wrote for it. The owner's
records were discarded, as `accept-loss` does once it has rewritten the shards that still name the owner. The successor then answered a query with version 0 instead of 1.

**Cause.** The command left the lease `RECOVERED`, without records. A successor serves early from such a lease, and does not read its ownership record again. The command fences
the successors of the shards that it rewrites, but this shard had been claimed. Only the preparation's timeout of 3 s prevented the order, so a clock protected a write.

**Fix.** The command retires the lease, with the same method as the sweeper. A successor writes its claim before it serves from a retired lease.

**Test.** `PreparedClaimTest.successorThatLearnsOfRecoveryAfterAcceptedLossKeepsItsChanges` fails if that method leaves the lease `RECOVERED`.
