# A cancelled `accept-loss` left copies of cells that erasure never removed

**Found by** a model's independent test of [the dump of resident cells](accept-loss-resident-cells.md) (`interrupted_accept_loss_erasure`).

**How it showed.** The operator ended the command and put the intact layer back. A cell that was deleted afterwards was still in a dump 755 s later.

**Cause.** A dump's generation is above its shard's, so that no owner sweeps it before the repair. Only a finished run raised the shard's generation that far.
A later run would also have taken the dump as a cell's older state, and so could return erased data if the deletion was in the lost layer. It would have printed that cell.

**Fix.** When the sweep lists a dump, the owner reads the shard's record and all its layers from the bucket (`DumpSweeper`). If they are intact and the record is not locked, the dump holds nothing
that the bucket lacks, and `ShardFiles` deletes it. So no run, live or interrupted, loses a dump that it needs.

| Option | Verdict |
| --- | --- |
| The command deletes its dumps when it ends | SIGKILL skips that, and the owner may write the dump afterwards |
| Delete a dump after a timeout, or when its run's lease ends | After the run's first fence, the dump is the only copy of its cells, and the operator may repeat the run on the next day |
| Keep dumps while a `losses/` marker exists | A cancelled run leaves its markers too |

**Cost.** One read of the shard's layers after a cancelled run. While damage lasts that the owner has not noticed itself, each sweep of that shard reads up to the damaged layer.

**What remains.** The dump stays while the shard is damaged ([KI-92](../../../docs/known-issues.md#ki-92)), or its owner has release 0.4.0. Purging single cells from it is possible, but not built:
a running command lists and reads dumps without a lock, so it would have to detect their replacement.

**Test.** `ResidentCellDumpTest`. Four of its tests fail without the fix, and one without the check of the layers.
