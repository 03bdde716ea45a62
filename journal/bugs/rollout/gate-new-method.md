# The gate stopped a correct version that added a method

**Found by** an independent model tester of the operator commands. It was a regression of [an earlier fix](gate-missing-method.md).

**Symptom.** After 3 of 5 nodes, the rollout stopped because the new command "is rejected for 49 of 86 sampled cells, against 0 of 103",
or "takes 512 ms or more". The old version had no such command.

**Cause.** An old owner's `method_unavailable` had become a sample, and thus a baseline that never rejects and answers at once.

**Fix.** Failures are in no latency sample, and therefore in no baseline for 429. The candidate's rejections are compared with the
baseline's rejections and failures together, so a fix that rejects what used to fail passes too.

**Test.** `RegressionDetectorTest.comparesRejectionsAndLatencyOnlyIfBaselineHasMethod`, which failed before. The tester's script with
the slow command passes (1 run), and so does the one with rejections (1 run; an earlier one timed out on overloaded cores).

**Cost.** New rejections are noticed later in a method that already fails often.
