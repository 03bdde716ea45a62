# A delayed request of an interrupted restore erased later writes

**Found by** an independent model tester of backups.

**Symptom.** A proxy held one request of `restore`. The command was interrupted and run again, clients wrote 10 times, and the proxy
delivered the request. The total was 1 instead of 11.

**Cause.** Each process chose its own idempotency keys, and a request's deadline began only when it reached a node.

**Fix.** Each request carries a deadline 15 s after the store's date, which owners of all releases enforce. A run takes a fresh date
and waits until 20 s after it, so all requests of earlier runs have expired before its first write. An owner that runs a restore also
advances its date to the sender's, so that a lagging date cannot admit the old request afterwards. The retries of one cell end 60 s
after its first attempt by the store's date, even if the process was paused.

A key derived from the backup and the cell was not built: an intended second restore would do nothing. Nor was a condition on the
cell's version: a busy cell would never be restored.

**Test.** `RestoreCommandIT.delayedRequestOfFailedRunDoesNotUndoWriteAfterNextRun`, and two tests of deadlines in `RestoreTest`. All
failed without the fix. The tester's script now ends with 11.

**Cost.** Every restore but a dry run begins 20 s later, and one cell must upload within 15 s. The command and the `--admin` node must
both be of this release. The fault scenario of restores now overlaps its runs, since consecutive ones would mostly wait.
