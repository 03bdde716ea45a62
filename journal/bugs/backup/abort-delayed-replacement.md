# A delayed replacement overwrote cells after `restore --abort`

**Found by** a model's independent test, `restore_abort_delayed_replacement`.

**Symptom.** The abort reported its cells as unlocked. A batch of the aborted run then arrived, and all 50 cells lost their acknowledged writes.

**Cause.** An abort is one write of the record. A cell keeps its lock until its next request, and a replacement checked only that lock.

**Fix.** The entry node (`ReplacementGate`) fixes a deadline 15 s ahead, then reads the record, and refuses the replacements of any run but the current,
unfinished one. The abort waits until those deadlines have passed. That also stops an aborted run that is still alive.
What clients see still depends on no clock: their first request unlocks the cell, which then refuses every step.

**Rejected.** Unlocking each cell needs their list, which the record cannot hold and the abort has no bucket to scan for. The read without the
deadline leaves the requests that are already past it.

**Test.** `RestoreMessagesIT.delayedReplacementDoesNotChangeCellWithoutRequestSinceAbort`.

**Cost.** One GET per batch of replacements. An abort with `--allow-external-effects` takes 20 s longer. An entry node of 0.4.0 has no gate.
