# After `accept-loss`, one cell ended the incarnation of each of its owners

**Found by** a model's independent test (`accept_loss_mixed_work`).

**How it showed.** A cell was deleted after a lost roll-up. Its finished task came back without its continuation, and storing the outcome threw on the event loop of every next owner.
12 incarnations ended in 45 s, and 234 of 414 commands on other cells failed.

**Cause.** The salvage applies a deletion across a gap. That removes the keys of the cell's code, but the runtime's keys are deltas, so they came from both sides of the gap.
The readers of the indexes threw `NoSuchElementException`, which counts as a broken invariant of the node.

**Fix.**

- `WorkRepair` derives the indexes, awaited outcomes and pending replies from the messages, tasks and continuations that remain. An outcome that nothing will produce becomes the failure `outcome_unavailable`.
  The salvage then computes the wakeup date, which had been that of the last change.
- A malformed or contradictory key throws `InconsistentCellException`, which fails only that request or wakeup, with `data_corrupt`. A wakeup then runs `WorkRepair` as a command, for the cells that 0.4.0 has salvaged.

Dropping all work from before the gap was rejected: it would lose acknowledged messages that were still pending. Catching every exception of a wakeup was rejected too, because it would hide the protocol's broken invariants.

**Cost.** One more stage on the future of each request, which was not measured. A task that had finished in the gap runs again, under its key.

**Test.** `WorkRepairTest` salvages 2,000 random histories and runs each to its end. `InconsistentCellTest` stores eleven invalid keys. Both fail without their fix. In the case, all 530 commands on other cells now succeed.
