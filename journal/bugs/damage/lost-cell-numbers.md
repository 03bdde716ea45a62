# A cell that was lost entirely reused its versions and message numbers (KI-33)

**Found by** the release's review for messages, and by a model's independent test for tags (`lost_cell_reuses_version`).

**How it showed.** A receiver took the cell's new message for a repeat. The tag `"1"` of the lost state matched another state.

**Cause.** `accept-loss` added 10⁹ to the counters of the cells that it could name. A cell that was only in the lost object began at 0.

**Fix.** The command raises the shard's generation to the next multiple of 10⁶, and each such multiple stands for a floor of 10¹² (`VersionFloor`). The first write of a cell in that shard
starts its version and its sequence numbers there. The named cells jump to the same floor.

| Option | Verdict |
| --- | --- |
| A count of losses in the ownership record | A backup by 0.4.0 would drop it, and it would be lost with the record. The generation is also in the mark, the layers' keys and the logs |
| A floor from the time | Safety would depend on a clock |
| Report the floor as the version of an unwritten cell | `import` and `If-Match: "0"` rely on version 0 |

Naming such a cell is impossible unless its owner [still has it](accept-loss-resident-cells.md): no other object holds its id, and a filter holds only hashes.

**Cost.** New cells of a repaired shard start above 10¹². A shard's versions stay below 2⁵³ for 9,007 steps, of which a lost record takes two or three. An owner of 0.4.0 still starts at 1.

**Test.** `LostCellTest` loses a sender, a relaying receiver and a tagged cell repeatedly, and fails without the floor. `AcceptLossIT` checks the version after the real command.
