# `finalize` returned while a shard without an owner had format 1

**Found by** an independent model tester of upgrades (`finalize_returns_before_conversion`).

**How it showed.** A node crashed during a handoff, and the store delayed the target's reads. `finalize` exited with 0, and 7 of 21 later keyed commands got a 412 that was not recorded.

**Cause.** The command summed the shards of format 1 that the nodes reported. A shard that is moving or unclaimed is in no report. Its [earlier fix](finalized-before-upgrade.md), a second view 250 ms later, covered only short moves.

**Fix.** The finalization's response says whether the bucket's ownership records all have format 2 (`ShardFormatCheck`). A format never decreases, so those reads need not be simultaneous. The command exits once they do, and a later view shows that every owner knows.

**Tests.** `FinalizationTest.forcedFinalizationReportsShardsOfFormat1ThatNoNodeOwns` and `OperatorCommandsTest.finalizeWaitsUntilEveryShardIsUpgraded`.

**Cost.** One read of each ownership record and its mark, once.

**What went wrong.** At first a damaged record failed the finalization's response, which two seeds of the simulator's mode `corruption` reported. Such a record is now skipped: no node can take that shard over, and its owner reports its format.

**Limits.** A node of 0.4.0 does not make that check. `isFinalized` in the routes still turns true first; it promises only that preconditions are checked.
