# A fleet on a backup reused the versions since that backup

**Found by** a model's review of the manual, which had it as a caveat.

**How it showed.** A client held the tag `"2"` of a write that the backup lacks. The replacement's first write was version 2 again, so that tag matched a state which the client had never read.

**Cause.** The backup had each cell's version, and nothing that told its later writes from the original's.

**Fix.** `backup` raises each shard's generation to a multiple of 16 [floors](../damage/lost-cell-numbers.md), and skips at least 16, which the original can still use for `accept-loss`. A cell below such a floor jumps above it with its next write.
Until then it keeps its version, so a tag from before the backup still matches the state that it names.

| Option | Verdict |
| --- | --- |
| Raise the floor in `init --fleet-id` | A fleet on loopback needs no `init`, and the records of a plain copy have owners whose logs name their generation |
| Rewrite each cell in the backup | An incremental backup could reuse no file |
| Put the bucket's origin into the `ETag` | Clients also build tags from `Cell-Version` |
| A floor from the date | Below 2⁵³ there are 9,007 floors, so two copies of one day would still share one |

**What remains** (KI-40). Two copies of one backup have the same floor, and a copy by another tool has that of its source.

Two other parts of the caveat need no fix. Message numbers rewind in senders and receivers alike, and no task's key depends on them. The idempotency keys since the backup were only in the lost bucket, so nothing can recover them.
Their commands' writes are lost with them, so a repeat applies once to the new fleet's state, although its tasks run under new keys.

**Cost.** Versions on a copy start above 3.2 × 10¹³, and stay below 2⁵³ through a chain of 281 copies of copies. If the first write is bookkeeping, it can invalidate a tag. An owner of 0.4.0 still counts on, and a backup by 0.4.0 raises nothing.

**Test.** `ReplacementFleetTest`. `FleetIdIT` checks the version after the real commands.
