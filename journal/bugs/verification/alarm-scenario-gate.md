# The alarm scenario deployed a failing version without `allowRegressions`

**Found by** `AlarmScenarios.keepsAlarmsWhileRollbackRemovesTheirCellType`, which is not in CI.

**Symptom.** The scenario waited 180 s for the rollout gate, which reported that `recording.recordEvent` failed for 408 of 408 cells.

**Cause.** The test was wrong. It deploys a version without a cell type that is in use, and the gate now closes for that, as it must.

**Fix.** That one deploy passes `allowRegressions=true`, as a rollback of `rollout` does. The gate's other conditions and the scenario's
workload, timing and assertions are unchanged. An independent model reviewer found that a first
change also exempted the second deploy, which must pass the whole gate; it no longer does.

**Test.** The scenario failed before, and passed in one run afterwards: 512 alarms, none lost or repeated.
