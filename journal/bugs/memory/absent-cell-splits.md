# Queries of absent cells split shards

**Found by** the project's own audit, and reproduced by an independent model tester.

**How it showed.** 600,000 queries without a write doubled the shards, which never merge.

**Cause.** A query creates an empty resident cell, and the split limit counted it.

**Fix.** Only written cells count. The empty ones remain subject to the memory limit.

**Test.** `PeakMemoryTest.queriesOfAbsentCellsSplitNoShard` fails without it. On real processes 16 shards stayed 16 (1 run).

**Cost.** None.
