# On MinIO, an interrupted upload delays a recovery by 30 s (open)

**Found by** an independent model tester of the store connector.

**Symptom.** After a log's writer lost power in the middle of a PUT, 9 to 17 of 30 cells accepted no write for 30 to 33 s.

**Cause.** MinIO locks a key while it waits for the body of a conditional PUT, and the recovery must seal that slot.

**Why only the store can fix it.** The recovery cannot tell a dead writer from a slow one. If it skipped the slot, the upload could still
complete, and the writer would acknowledge writes that the recovery never read. No request of S3 cancels another connection's PUT. A
multipart upload would move the condition to a small final request, but takes three round trips for every commit, and that request can be
cut too. Neither was built.

**Remedy.** With `MINIO_IDLE_TIMEOUT=3s`, the longest outage was 4.1 s (one run). The deployment guide requires it.

**Test.** `MinioPartialUploadTest` is expected to fail with the default settings, and passes with that one.
