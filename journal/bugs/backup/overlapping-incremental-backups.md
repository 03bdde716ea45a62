# A refused incremental backup made the running one fail

**Found by** a model's independent test, `overlapping_incremental_backups`.

**Symptom.** Two runs to one prefix overlapped, and both exited with 1.

**Cause.** The second run took the target's mark over before it found the first one's request in the source.

**Fix.** An incremental backup renews its mark every 3 s, with `copy_running` (`CopyMark`). Another run only reads such a mark. It fails if the mark changes, and takes over after 15 s without a change.

**Rejected.** Taking the mark after the request in the source. A backup with `--at`, of a stopped fleet or of another backup has no request, and none has one during its last wait of up to 170 s.

**Test.** `IncrementalBackupTest.refusesSecondBackupWithoutDisturbingRunningOne`.

**Cost.** One PUT every 3 s. The run after a killed one starts 15 s later.
