# A new field left the gate without a baseline (partly open)

**Found by** an independent model tester of the operator's tools. The first symptom was a regression of [an earlier fix](bug-gate-new-field.md).

**Symptoms.** Clients sent a field that only the new version had.

- A version whose handler rejected every message reached all four nodes, and discarded over 800 messages (2 of 2 runs).
- A correct version was stopped, because a command failed for a third of the cells in both versions (2 of 2 runs).

**Cause.** The old version answers `invalid_argument` without running the method. The comparison of handlers omitted those cells, and
had no baseline left. That of failures counts them as cells that did not fail.

**Fix.** If the new version's handler never succeeds, and the old one's neither rejects nor fails, those cells count again.

**Test.** `RegressionDetectorTest.reportsHandlerThatRejectsEveryMessageWithNewField`, which failed before. One row of
`omitsInvalidArgumentsFromBaseline` had required the gate to pass 200 rejections of 200, which is this bug. It now has 200 of 201.
The tester's script stops after two nodes and 84 rejections, and a correct version that rejects 19 in 20 still passes (1 run each).

**Cost.** A correct handler that rejects every sampled message with a new field needs `--allow-regressions`.

**What remains.** The second symptom: `acceptsUnchangedFailureRateWhileClientsSendNewField` is expected to fail. No fix was built, since
omitting those cells would pass a version that often fails, which is worse than a stop. A handler that rejects only some such messages
is not judged.
