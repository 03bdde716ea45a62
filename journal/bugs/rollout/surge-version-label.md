# A surge could not deploy the version `1.1+b`

**Found by** an independent model tester of the operator commands, by reading.

**Symptom.** The successor exited at once, because `web0-1.1+b` is no valid `--node-id`. The surge failed after `--ready-timeout`.

**Cause.** `SuccessorIds` appended the version label, which may have any character, to the id.

**Fix.** Each character that an id may not have becomes `_`, also where a suffix is recognized. Two labels that differ only in such
characters give the same id, and the surge then stops before its first command.

**Test.** `RolloutCommandTest.surgeBuildsValidNodeIdsFromAnyVersionLabel`, which failed before. Two real nodes went from `1.0+a` to
`1.1+b` and `1.2+c` (1 run).

**Cost.** None.
