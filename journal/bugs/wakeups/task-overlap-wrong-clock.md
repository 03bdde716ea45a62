# Attempts overlapped if node clocks were wrong

**Found by** an independent model tester of the core (`task_overlap_wrong_clock`).

**How it showed.** On a node whose clocks ran at 80%, attempt 1 of a task with a timeout of 60 s went on for 7 s beside attempt 2. And after two of three wall clocks had been corrected by 2 minutes, attempt 2 started 3.5 s after attempt 1.

**Cause.** A claim expires by the store's date. The interrupt used the unscaled monotonic clock, and the stored expiry followed the lagging wall clocks.

**Fix.** The timeout is scaled like a request's. And [no claim follows while the claimer is live](task-exhausted-by-busy-cell.md) and has not reported, which needs no clock on the claimer itself.

**Test.** `BusyCellTaskTest.startsNoAttemptBesideRunningOneWhoseClaimHasExpired`.

**Cost.** None was measured.
