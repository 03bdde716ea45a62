# `changes` succeeded on a stalled history

**Found by** a model's independent review of the tools.

**Symptom.** `changes` exited with 0 and omitted every change since the stall. The runbook has the operator save that output before a restore.

**Cause.** It ended at the first page that had caught up with the history, whatever that page's `completeTime` was.

**Fix.** It ends once `completeTime` has passed the store's date at its start. If the history is over 30 s behind that date, it prints what exists, saves its cursor and exits with 1. `--follow` warns once for each stall.

**Rejected.** A check of the lag alone accepts a stall that is younger than its limit.

**Cost.** A run waits for the feed's delay of about 2 s. On a stopped fleet it exits with 1, because the last seconds reach the history only once a node starts.

**Test.** `HistoryCommandsIT.commandsSelectSeveralTypesAndChangesReportsStall`.
