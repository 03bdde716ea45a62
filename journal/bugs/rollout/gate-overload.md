# The gate passed a version that answered 429

**Found by** a review of the known limits in [the comparison of versions](../../version-comparison.md).

**Symptom.** In the simulator, a canary that refused every call of a method with 429 was not reported.

**Cause.** The status was not sampled, because it depends on a node's load.

**Fix.** It is sampled like latency: not in a node's first 20 s of serving, and reported only for a majority of the cells and an
odds ratio above 5. Nothing is compared with a release that does not report it.

**Limits.** The other limits remain. A wrong result with status 200 looks like a right one, and a few calls of a rare method are
no evidence. The bucket does not say how many nodes should run, so only the caller can count stopped ones. Waiting 20 s for
latency and 429 at the canary would lengthen every deploy.

**Test.** `RolloutGateTest.reportsMethodThatOverloadsCanary`, which failed before, and
`MethodStatisticsTest.samplesOverloadOnlyAfterWarmUp`.

**Cost.** One optional field. A rollout also stops if the upgraded nodes alone are overloaded for another reason.
