# A fleet was reported as finalized before its shards remembered keys

**Found by** an independent model that tested the retention of keys.

**How it showed.** Right after the finalization of one node that had taken over from 60a4fa4, 57 of 60 keyed commands got an unrecorded 412. The same
condition decides whether a key is remembered, so a command that succeeded then would have applied again three minutes later, against the manual.

**Cause.** `finalize` and `status` reported the node's lease. Each shard follows with a write of its own, and a node makes five of those per second.

**Fix.** `finalize` waits until no node has a shard of format 1, `status` counts such shards, and the manual has this as a step of the upgrade.

| Rejected option | Reason |
| --- | --- |
| A keyed command waits for its shard's upgrade | Under load all shards would be rewritten at once, and each command would wait for that, or for a running checkpoint |
| Use the lease's format instead of the shard's | A record of format 1 could then hold what 60a4fa4 misreads |

**Test.** `OperatorCommandsTest.finalizeWaitsUntilEveryShardIsUpgraded`. On real processes all 60 were recorded after the command had returned (1 run).

**Limit.** `isFinalized` in the routes still turns true first. It only promises that preconditions are checked, which holds in both formats.
