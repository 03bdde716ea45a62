# A layer that arrived again kept deleted bytes

**Found by** the project's own audit.

**How it showed.** A PUT of a layer that took effect after the layer's deletion stayed in the bucket until its shard next moved.

**Cause.** The owner's sweep deleted only unreferenced layers of earlier generations.

**Fix.** It also deletes those of its own generation, if its lease is live after the listing and the shard then has no operation in
progress. Without the lease's check this would lose data: a claim writes layers under the generation that it replaces, and a fenced owner
does not know them.

**Test.** `LayerSweeperTest`.

**Cost.** One GET per sweep that finds such a layer. The bytes stay until the next sweep of that shard, about 5 minutes.

**Segments** stayed open at first, because only a listing of a log from its first slot finds one. A [bounded scan](../../erasure-sweeps.md) now does.
