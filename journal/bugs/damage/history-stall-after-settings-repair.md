# A restart before the repair of `settings` stalls the history (KI-96, open)

**Found by** a model's independent test `settings_repair_stalls_history`.

**Symptom.** The feed and the restorable range never advanced again, although the repair printed that the history is kept.

**Cause.** A node without settings serves writes and archives none. The reader stops at that gap.

**Not fixed.** Such a node would have to refuse writes, or archive without knowing the history's id. Neither was tried. The repair's output and the runbook now state the limit.

**Test.** `ChangeFeedTest.continuesAfterRepairOfSettingsThatNodeLackedAtStart` is expected to fail.
