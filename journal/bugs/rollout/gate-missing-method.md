# The gate passed a version that lacked a heavily used method

**Found by** an independent model tester of deploys.

**Symptom.** A version without a cell type that got half of all requests reached every node with exit code 0.

**Cause.** `MethodStatistics` ignored every error of the kind `UNAVAILABLE`.

**Fix.** An owner's `method_unavailable` and `method_blocked` count as failures. A new method stays harmless, because only the
older version fails it.

**Test.** `RolloutGateTest.reportsMethodThatCanaryCannotRun`, which failed before.

**Cost.** Removing a method that clients still call needs `--allow-regressions`. The metric `method_responses_total` counts these
responses as failures.

**Clients that route to the owner.** An independent model tester of the operator commands turned a busy query into a command, or
removed it, under clients that call the owner directly. The canary refused each call as the entry node, so no owner sampled it, and
the version reached every node with exit code 0. `RefusedMethods` now samples those refusals by cell, for the 64 latest names. They
count once the canary has been observed, and only for a method that it never serves, so clients that use a wrong name or HTTP
method on both versions close no gate. A baseline of an earlier release has no such samples, and is not compared in this way.
Tests: `RolloutGateTest.reportsMethodThatCanaryRefusesOnlyIfOldVersionAloneServesIt` (which fails without the comparison) and
`CellApiTest`. The tester's two scripts pass (1 run each). A 405 for a cell method
now passes through the event loop.

**A command that becomes a handler.** An independent model tester of that fix turned a command that messages also call into a
handler. The messages' successes excused the clients' 404s, and the version reached every node. Only a client's success now excuses
them, which a sample reports in the new field `served_client`. Test:
`RegressionDetectorTest.reportsRefusalsUnlessCandidateServesMethodToClients`.
