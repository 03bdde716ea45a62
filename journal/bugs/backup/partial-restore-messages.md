# A restore of some cells doubled what they had sent to others

**Found by** a model's independent test, `partial_restore_doubles_funds`. The manual had it as a caveat.

**Symptom.** One account sent 60 cents to another after the backup. A restore of the first exited with 0, and 200 cents became 260.

**Cause.** A backup has only the pending messages. One that began and ended later left no trace.

**Fix.** Each cell stores a `MessageBalance` of 8 bytes. A sender adds a message's hash when it marks the message as delivered, and the receiver subtracts it with the receipt.
Messages within a set of cells cancel out, so the set's sum changes only when one crosses its boundary. The lock returns the balance and the hashes of the receipts, which account for
messages that are received and not yet acknowledged. If the sum differs from the backup's, the restore refuses before its first replacement. The replacement gives the cell the backup's balance.

It also catches `--all` without `--delete-newer` after a message to a newer cell. It cannot name the other cells; `--at` does.

**Rejected.** Refusing every partial restore from a backup, or each one after which a selected cell's sequence number has grown: both refuse closed selections, such as one merchant's, so operators would
always pass the option. The sequence number also misses received messages. Counting messages: one in and one out cancel.

**Test.** `RestoreMessagesIT.refusesSelectionThatFinishedMessageHasCrossedSinceBackup`. `refusesSelectionWithPartThatMatchesNoCell` had restored one end of a transfer, and now expects that refusal.
The simulator checks that the balances of all cells cancel out through crashes and restores, and detects the mutation `restore-without-message-balance`.

**Cost.** One more key of about 11 bytes in the changes that already record a receipt or an acknowledgement, one SHA-256 per acknowledged message, and no further commit.
Nodes of 0.4.0 keep the key and do not update it. A message that only they handled is missed as before. One with a single counted end refuses a closed selection until the next backup.
