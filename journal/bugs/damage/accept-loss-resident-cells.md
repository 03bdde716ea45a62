# `accept-loss` discarded cells that their owner still had

**Found by** a model that read the runbook, and reproduced by another (`accept_loss_discards_resident_cell`).

**How it showed.** The owner served 777002 cents until the command emptied the cell.

**Cause.** The command fenced the owner of a damaged layer, and read only the bucket.

**Fix.** Before its first fence, the command lists the shards in `settings`. Each owner writes its whole, committed resident cells as layers (`ResidentCellDumper`), and removes its shard from the list.
The salvage starts from those states, and reports no loss for them. The layers have a generation that no owner sweeps [while the shard is damaged](cancelled-accept-loss-dump.md), so a repeated run finds them too.
If a live owner does not answer within 3 minutes, as one of 0.4.0 cannot, the command refuses before it changes a cell. For a lost record, whose owner is unknown, it waits at most 45 s.

| Option | Verdict |
| --- | --- |
| Refuse while the owner runs | The operator could only restart it, which loses the same cells |
| Ask through the admin API or the peer protocol | The command would need a token and an address, or a lease of its own |
| A new object that nodes poll | One more GET per node for ever. Nodes already read `settings` |
| Let the owner replace the layer | It rarely has all of the layer's cells |

**Cost.** The command waits about 30 s for the owners' next read of `settings`. A dry run cannot tell which cells are resident.

**What remains.** A large cell that is only partly resident is salvaged from the bucket alone. Intact writes after a gap are still discarded: each holds only the keys that it changed,
so applying it would yield a state that never existed, such as a map whose count differs from its entries.

**Test.** `AcceptLossIT.keepsResidentCellsOfLostLayer`, with concurrent writes, which was not run without the fix. `CellSalvageTest.replacesDumpedStateByLaterWholeState` covers a merge that follows a dump.
