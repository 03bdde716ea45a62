# A new field left the gate without a baseline (partly open)

**Found by** an independent model tester of the operator's tools. The first symptom was a regression of [an earlier fix](gate-new-field.md).

**Symptoms.** Clients sent a field that only the new version had.

- A version whose handler rejected every message reached all four nodes, and discarded over 800 messages (2 of 2 runs).
- A correct version was stopped, because a command failed for a third of the cells in both versions (2 of 2 runs).

**Cause.** The old version answers `invalid_argument` without running the method. The comparison of handlers omitted those cells, and
had no baseline left. That of failures counts them as cells that did not fail.

**Fix.** If the new version's handler never succeeds, and the old one's last run rejected or failed for at most half of the cells, those cells
count again. A node remembers that outcome beside each slot, since the retries of a waiting message overwrite the slot.

**Failed attempts.** The first fix required that the old handler never rejects or fails. Another independent model tester's rejected for 3 of 60
receivers, and the bad version reached every node (2 of 2 runs). A majority of only the slots that were not overwritten closed the gate,
but it opened again (1 run).

**Test.** `RegressionDetectorTest.reportsHandlerThatRejectsEveryMessageWithNewField`, which failed before. One row of
`omitsInvalidArgumentsFromBaseline` had required the gate to pass 200 rejections of 200, which is this bug. It now has 200 of 201.
The tester's script stops after two nodes and 84 rejections, and a correct version that rejects 19 in 20 still passes (1 run each).
`judgesOldHandlerByResponsesBeforeInvalidArguments` failed without the remembered outcome. With it, the second tester's bad version stops
after two nodes (3 of 3 runs), and two correct versions whose handlers mostly reject pass (1 run each).

**Cost.** A correct handler that rejects every sampled message with a new field needs `--allow-regressions`. `MethodSample` has two more
fields, which earlier releases ignore, and each method has another array of 1,024 references.

**What remains.** The second symptom: `acceptsUnchangedFailureRateWhileClientsSendNewField` is expected to fail. No fix was built, since
omitting those cells would pass a version that often fails, which is worse than a stop. A handler that rejects only some such messages
is not judged.
