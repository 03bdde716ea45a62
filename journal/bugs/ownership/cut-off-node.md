# The cells of a node that was cut off from its peers were unavailable for over 10 s

**Found by** `ZombieScenarios.survivesCutFromPeers` on a busy machine: 11.2, 12.0 and 13.8 s in three runs.

**Cause.** In the run whose logs I read, no vote fenced the node. Observers whose own timers are late abstain, which is the likely reason. The node then released its shards
itself, but only after 7 s without its peers, a time that lets it fence dead peers first.

**Fix.** A node that reaches no peer at all waits only 4 s once it has seen three versions of the lease of a peer that reaches others. That peer is alive.
Other partitions keep the 7 s, because both sides need that time to publish their counts.

**Test.** `CutOffNodeTest.releasesShardsWithinSevenSecondsIfNoVoteSucceeds`, which fails without the fix.

**Cost.** A cut of 5-8 s now moves the node's shards, also when no vote would have.
