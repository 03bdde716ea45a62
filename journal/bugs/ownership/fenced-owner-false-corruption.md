# A fenced owner reported an intact cell as corrupt

**Found by** an independent model tester of the protocol (`fenced_owner_false_corruption`).

**How it showed.** A disconnected owner's query read the time and then needed an evicted page. Its successor had merged and deleted that layer, and the query got 500 `data_corrupt`, which is not retryable.

**Cause.** A missing object is reported only after an ownership check. That check was skipped if the attempt had already made one for the time, or was a subscription's evaluation. For a result, any check after the request's arrival suffices.
For a missing object, the check must follow the failed read.

**Fix.** `ResponseGate.releaseCorruption` always makes its own check. Loads of cells and pages, and reads of key files, all report through it.

**Test.** `PagedCellTest.reportsNoMissingLayerWithoutOwnershipCheckAfterItsRead`.

**Cost.** One more round trip before such an error.
