# A refused restore named only one of its external effects

**Found by** a model that [undid a bad deploy](../../history.md#undoing-a-bad-deploy) by following the runbook.

**Symptom.** `restore --at --dry-run` for one merchant reported that 1 task had been pending, and advised `--allow-external-effects`. That option also accepted
145 payments that had run since, which the dry run had not named. A pending task could likewise hide messages to other merchants, and such messages hid all tasks.

**Cause.** Each of four checks threw at once, in another order in a dry run than in a real one, but one option overrides them all.

**Fix.** `RestoreException.runChecks` runs every check, and the error has all their reasons. The dry run and the real run share that step.

**Test.** `HistoryCommandsIT.refusalNamesBothMessagesAndTasksSinceRestoredTime`.
