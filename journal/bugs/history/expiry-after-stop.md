# After a long stop, the history lost everything before the restart

**Found by** a model's independent test, `history_lost_after_long_stop`.

**Symptom.** With a retention of 6 hours and a stop of 7, the history reached back 14 s half a minute after the restart.

**Cause.** A snapshot expired by its own age, although it serves every time up to the next one. A lowered retention had the same effect.

**Fix.** The oldest snapshot also stays until its successor is older than the retention minus one snapshot interval.

**Rejected.** A new snapshot of the old state at the retention's boundary would let the old one expire on time, but has to rewrite cell data, which no snapshot does.

**Test.** `ChangeFeedTest.keepsTimeBeforeRestartRestorableAfterStopLongerThanRetention`.

**Cost.** A cell that was deleted shortly before a stop stays in the history for up to the retention after the restart. With evenly spaced snapshots nothing changes.
