# A fleet of 0.4.0 that stopped right after finalization counted as damaged

**Found by** a model's independent test `upgrade_without_settings`.

**Symptom.** After the upgrade no task started, and `tasks resume` and `backup` failed with "settings is missing".

**Cause.** The [fix for deleted settings](deleted-settings.md) assumed that every finalized fleet has them. Release 0.4.0 creates them at its next poll, up to 30 s later.

**Fix.** Without `origin`, their absence is damage only with evidence that they have existed: the bucket is a backup on which no node has started, or it has a history.

**Cost.** A deletion from any other bucket of 0.4.0, before a new node has started on it, gives the defaults, as it does in 0.4.0.

**Test.** `SettingsRepairTest.createsSettingsOfFleetThatPreviousReleaseHasJustFinalized`.
