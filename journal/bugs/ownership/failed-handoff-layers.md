# Failed handoffs added layers until no node could load a cell

**Found by** an independent model tester of cell state.

**How it showed.** A drain whose transfers failed left 24 to 29 layers with 20 MB of one cell each. One query then ended each of
four nodes.

**Cause.** Each attempt wrote a checkpoint without merging, and a load read all layers at once.

**Fix.** `ShardContent.readMerged` merges about 8 MiB of layers at a time, for loads, merges, scans and backups. A handoff adds no
layer beyond the sixth.

**Test.** `PeakMemoryTest.loadReadsOneLargeLayerAtATime` and `failedHandoffsAddFewLayers` (31 layers before) fail without it. On
real processes the drain left 7 layers and four nodes served the cell (1 run).

**Cost.** Large layers are read in sequence. Writes to a shard whose handoffs keep failing can get 429 until it moves.
