# An unpublished layer kept deleted bytes while nodes restarted in turn

**Found by** an independent model tester of the core.

**How it showed.** An owner was killed between a layer and its ownership record, and a cell of that layer was deleted. While two nodes restarted every 120 s,
the layer was still there after 13 minutes. Without the restarts it was gone after 186 s.

**Cause.** Each incarnation swept its shards in hash order from the first, and a round took longer than the incarnation lasted.

**Fix.** A shard that has not been swept since its arrival goes first, at a fifth of the usual interval. A node with 16 shards needs about 35 s for them.

**Test.** `LayerSweeperTest.erasesUnpublishedLayersWhileNodesRestartInTurn`, which fails without the fix.

**Cost.** One listing per move or split of a shard, at the lowest priority.
