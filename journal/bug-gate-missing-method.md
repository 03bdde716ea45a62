# The gate passed a version that lacked a heavily used method

**Found by** an independent model tester of deploys.

**Symptom.** A version without a cell type that got half of all requests reached every node with exit code 0.

**Cause.** `MethodStatistics` ignored every error of the kind `UNAVAILABLE`.

**Fix.** An owner's `method_unavailable` and `method_blocked` count as failures. A new method stays harmless, because only the
older version fails it. An entry node that refuses the method by itself counts nothing, but the retry through another node reaches
the owner.

**Test.** `RolloutGateTest.reportsMethodThatCanaryCannotRun`, which failed before.

**Cost.** Removing a method that clients still call needs `--allow-regressions`. The metric `method_responses_total` counts these
responses as failures.
