# The repair of `settings` deleted the history, forgot keys and resumed tasks

**Found by** a model's review of the runbook, and its independent test `settings_repair_resumes_tasks`.

**Symptom.** The runbook said to delete a damaged `settings`. A staging copy then charged a card. By reading, nodes also deleted the history, and forgot the keys older than 24 hours.

**Cause.** An absent object meant the defaults, and no command could replace a damaged one.

**Fix.** The object [`origin`](../../bucket-origin.md) is created after `settings`, so beside it their absence is damage. Nodes then keep the last
settings that they have read, or delete nothing and start no task. Commands and starting nodes also take a finalized bucket without settings for damaged if it is a backup or [has a history](settings-not-yet-created.md).
A change by `cellfleet settings` replaces a damaged object in place, by conditional write, so nodes of 0.4.0 never see it absent. It keeps the latest history in the bucket
for 35 days and keys for 30 days, and pauses tasks.

**Rejected.** A second copy of the settings: nodes of 0.4.0 would not update it, so it could be stale. Safe defaults for every absent object: a fleet of 0.3.0 has none.

**Cost.** The operator sets the retentions again, and resumes tasks. A history that was turned off and is not yet deleted is turned on again, which the command prints.
While the object is absent, each read of it takes one more GET.

**Tests.** `SettingsRepairTest` and `TaskGateTest.staysClosedAfterSettingsAreDeleted`.
