# The only serving node gave up its shards in favor of drained nodes

**Found by** an independent model tester of the protocol core.

**How it showed.** Cut off from two drained nodes, the third released every shard, and nobody claimed them.

**Cause.** A node yields to better connected peers, and drained ones counted.

**Fix.** A draining node publishes a count of 0 reachable peers.

**Test.** `UnavailablePeerTest.keepsShardsWhenCutOffFromDrainedPeers` fails without it.

**Cost.** None.
