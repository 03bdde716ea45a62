# `restore --delete-newer` deleted cells that clients created during it

**Found by** a model that [undid a bad deploy](../../history.md#undoing-a-bad-deploy). Only the manual had been changed.

**Cause.** The newer cells came from a scan after the whole backup had been read and its cells locked, which can be minutes after the start.

**Fix.** The command first lists the fleet's matching cells, and prints their number. A cell that is not in this list is deleted only if it has sent or received a message, or has used a call or task.

**What remains.** Such a cell must go: the other end of its message may be undone, and keeping it would double the message's effect. Refusing instead would refuse every restore under load.
A cell that is created during the first scan may be in the list, just as a write to an existing cell is undone until its lock.

**Test.** `RestoreMessagesIT.keepsCellThatClientCreatesAfterRestoreHasStarted`.

**Cost.** One more scan of the fleet's bucket, before any cell is locked.
