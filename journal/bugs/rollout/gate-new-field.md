# The gate stopped a correct version that added a field to an argument

**Found by** an independent model tester of the gate. The case with handlers was a regression of
[an earlier fix](gate-handler-rejection.md).

**Symptom.** Both versions had the same methods. The rollout stopped because a handler "rejects an alarm or message for 309 of 324 sampled
cells, against 45 of 126", or because a command of 400 ms "takes 512 ms or more".

**Cause.** An old owner answers `invalid_argument` to the new field without running the method. Those responses were a baseline that
answers at once and whose handler never rejects.

**Fix.** An invalid argument still counts as a rejection, but is in no latency sample, and the comparison of handlers' rejections omits
its cell. An earlier release includes invalid arguments in its latencies, so they are no baseline if it rejects most cells.

**Test.** `RegressionDetectorTest.omitsInvalidArgumentsFromBaseline` and `comparesLatencyWithEarlierReleaseUnlessItRejectsMostCells`,
which failed before. Both of the tester's scripts pass, and a version whose handler rejects every message still stops at the canary
(1 run each).

**Cost.** The baseline is smaller while the new field is sent. Beside an earlier release, the gate does not judge the latency of a method
that the older version mostly rejects.
