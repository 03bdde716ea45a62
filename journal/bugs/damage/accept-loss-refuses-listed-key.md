# `accept-loss` refused keys that `doctor` had printed

**Found by** a model that followed the runbook on three nodes under load, before the command was released.

**How it showed.** All nodes were killed, and 12 objects under `records/` were damaged. `doctor` named 11. Given those, `accept-loss` exited with "is intact, or no cell depends on it" for two, however often both were repeated.
Without those two keys it repaired the fleet.

**Cause.** `doctor` verifies every large change that a failed node's records reference. The command confirmed only those that a shard still needed, and a checkpoint or a claim had covered these.

**Fix.** A damaged large change counts if the failed node's records reference it. The refusal of other keys says to repeat the command without them.

**Test.** `AcceptLossIT.takesEveryLargeChangeThatDoctorNames`.
