# The gate passed a version whose handler rejected every message

**Found by** an independent model tester of the operator commands.

**Symptom.** The version reached all four nodes with exit code 0, and had by then discarded 782 messages. The metric
`method_responses_total` counted them as successes.

**Cause.** A rejection consumes its alarm or message with a write, which `SystemCommands` returned as an ordinary result.

**Fix.** It returns `HandlerRejected`, whose reply is marked as rejected. No sender reads that mark, and the stored record is unchanged.
Samples report these cells in a field of their own. Adding them to `rejection_count` would have stopped every upgrade from 83c3b02,
which counts them as successes, of an application whose handlers often reject.

**Test.** `WakeupSchedulerTest.consumesRejectedAlarmAndMessageAndCountsThemAsRejections` and
`RegressionDetectorTest.reportsRejectedAlarmsUnlessBaselineRejectsFailsOrDoesNotCountThem`, which failed before. The tester's script
stops at the canary (1 run with messages).

**Cost.** One optional field. Nothing is compared with a release that omits it.
