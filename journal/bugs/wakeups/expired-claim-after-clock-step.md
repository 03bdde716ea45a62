# After a correction of all clocks, a claim was stored already expired

**Found by** an independent model tester of [the hold after a common step](common-clock-step.md), before its release (`clock_correction_overlaps_attempts`).

**How it showed.** The clocks of the store and a node were corrected by 10 minutes. Tasks started 5 s later, and a second node joined. In all 55 cells that moved, a second attempt overlapped the first, or the task ended as `attempts_exhausted` while it ran.

**Cause.** A claim's expiry counted from the earliest time, which the hold keeps before the step for about 90 s. The new owner had no such hold.

**Fix.** Expiries and backoffs count from the voted time. The hold decides only what is due.

**Test.** `BusyCellTaskTest.keepsAttemptThatStartsAfterCorrectionOfAllClocksWhileItsCellMoves`.

**Cost.** If all clocks step ahead and return, a retry that was scheduled meanwhile is late by that step, as in 0.4.0.
