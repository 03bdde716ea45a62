# Parts of the history outlived their retention

**Found by** an independent model tester of the history.

**Symptom.** After `settings` was deleted, as the runbook allows, and the nodes were restarted, nothing ever deleted the history. And an expired snapshot, whose records hold cell data, stayed until all chunks of its interval were gone: by estimate two hours, at 60 nodes and 7 days.

**Cause.** The collector started only if the settings had a retention. It deleted chunks first, at no more than 250 a second, which 250 busy nodes would also have outrun.

**Fix.** Without that setting, one node lists `history/` every 4 minutes. Snapshots are deleted first, and the rate grows with the fleet.

**Test.** `ChangeFeedTest.deletesHistoryWhoseSettingsWereDeletedBeforeRestart` and `deletesExpiredSnapshotBeforeBacklogOfChunks`. The rate above 62 nodes has no test.
