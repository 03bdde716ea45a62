# A delayed request of an interrupted restore erased later writes

**Since replaced** in a finalized fleet by [restore numbers](../../restore-in-place.md).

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

**Regression.** An independent model tester of the operator commands restored 300 cells of 130 KB at 0.95 MB/s, which failed. The 16 MiB
in flight shared the link, so each request took 17 s and expired. `UploadWindow` now admits as many bytes as were completed in the
last 3 s, between 1 and 16 MiB. Test: `UploadWindowTest`. A fleet that answers slowly also shrinks the window.

**A link that slows.** The requests in flight then still expire, which no window can prevent. With a link that fell to 0.4 MB/s
after 18 MB, the command exited with 1 on a 408, after 138 of 300 cells. An upload that gets 408 or `request_expired`, or loses its
connection, now resets the window and waits for its turn again, up to three times. It keeps its key, and the 60 s start again
only if no attempt can have been applied. The same script restores all 300 cells in 118 s (1 run each). Tests:
`RestoreCommandIT.repeatsUploadsThatSlowLinkHasEndedAndAppliesThemOnce` and `shrinksWindowBeforeRepeatingSlowUploads`,
and in `UploadWindowTest` one that replaces a test which
required that no request in flight expires. An independent model tester also saw, by reading, that an `OutOfMemoryError` in an upload's thread would
leave out a cell with exit code 0. It now fails the command (`RestoreCommandIT.failsIfUploadThreadThrowsError`).
