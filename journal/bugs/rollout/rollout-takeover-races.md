# Two rollouts ran commands at the same time

**Found by** an independent model tester of the rollout record, from the code and then against a stub of the fleet.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A rollback skipped a node that the earlier run was restarting, and exited with 0 | The earlier run wrote between the new one's read and its first write, which then overwrote the conflict unread | The new run plans again from the conflicting record | `plansAgainIfEarlierRunBeginsRestartWhileRecordIsRead` |
| A superseded surge or `--rollback` stopped a successor, which the new run may use | Those stops change no phase, and an unchanged record was not written | The record is written before them too | `supersededSurgeDoesNotStopStaleSuccessor`, `supersededRollbackStopsNoFurtherSuccessor` |
| A run would go on with its local file while another took the record | A node refused a write while another was in progress, which is exactly when two runs conflict | A node has up to 8 writes in progress | `RolloutObjectStoreTest` |

The first three tests are in `InterruptedRolloutTest`, and failed before. The last row was found by reading.

**What remains.** While no `--admin` node can store the record, no run notices another.
