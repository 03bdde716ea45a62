# The restore of a lost cell was refused for messages that were never sent (KI-91)

**Found by** a model's independent test (`restore_after_loss_refused`).

**How it showed.** After `accept-loss`, the runbook's restore of the lost cell said that it had exchanged messages since the backup. Its only message had finished before.

**Cause.** The cell's [message balance](partial-restore-messages.md) is lost with its writes, so it differs from the backup's.

**Fix.** Only the message and the runbook, which now name this cause. The refusal stays, as [KI-91](../../../docs/known-issues.md#ki-91).

| Option | Verdict |
| --- | --- |
| Skip the check for a cell of a repaired shard | Unsafe. The lost writes may have sent a transfer, and the restore would return the money while its receiver keeps it |
| Compare the balances of all unselected cells instead | Right only at a consistent cut of the whole fleet, and only if no other cell was lost. Not built |

**Test.** `RestoreRunTest.namesAcceptedLossAsPossibleCauseOfRefusal`, and the expected failure `restoresLostCellWhoseOnlyMessagePrecedesBackup`.
