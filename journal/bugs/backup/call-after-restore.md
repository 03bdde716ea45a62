# `call` reported a migration as done after a restore had undone it

**Found by** a model's independent test, `undone_command_reports_success`.

**Cause.** A restore keeps idempotency keys, so a repeated command gets its first reply. That is right for a client, for whom the restore is a later write. `call` counted it as a success.

**Fix.** A replacement that changes a key stores the version that it overwrote. `call` sends that version in `If-None-Match`. The condition always holds, but it is part of the command's fingerprint.
So a key from before the cell's latest restore gets `idempotency_key_reused`, which `call` explains and counts as a failure, and a key from after it is replayed.

**Rejected.** Comparing the reply's version: after 170 s only the key remains, without a version. A new key after each restore: the backup may include the command, which would then run twice.
For the same reason the message says "unless the backup includes it".

**Test.** `BulkCommandsIT.reportsCallThatRestoreHasUndoneAndRepeatsLaterCall`.

**Cost.** One field in `RestoreProgress`, which a restore by a node of 0.4.0 drops. The Java client gained `withExpectedPresence`, to send the header.
