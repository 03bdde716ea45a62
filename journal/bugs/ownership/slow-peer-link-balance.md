# A shard with a large cell never moved over a slow peer link

**Found by** an independent model tester of the protocol core.

**How it showed.** Over links of 4 MiB/s, a new node had 0 of 32 shards after 90 s.

**Cause.** A cell is one chunk, whose timeout assumes 10 MB/s. Only a drain fell back to a move without state.

**Fix.** After two failed transfers a shard moves without its resident cells.

**Test.** `UnavailablePeerTest.balancesShardsWhoseCellsNeverReachPeer` fails without it.

**Cost.** The target loads such a shard from the bucket.
