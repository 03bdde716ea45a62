# A node did not retire while it repeated recoveries that failed

**Found by** the simulator, in one seed of the mode `corruption`.

**Symptom.** A drained node had not stopped after 40 s. One damaged mark prevented the recovery of four incarnations.

**Cause.** A node retires its lease only while it runs no recovery. It repeats a failed one every 2 s or more, and the attempts for several incarnations overlapped.

**Fix.** A retiring node repeats no recovery that has failed for it. Its peers and its successor go on trying.

**Test.** `FailedRecoveryTest`, which fails without the fix.
