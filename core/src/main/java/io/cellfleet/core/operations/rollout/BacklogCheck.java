package io.cellfleet.core.operations.rollout;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.config.NodeConfig;
import io.cellfleet.core.log.CommitLog;
import io.cellfleet.core.shard.memory.CellLoader;
import io.cellfleet.core.shard.ownership.OwnedShards;
import io.cellfleet.core.shard.ownership.Shard;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Checks the backlogs of this node that close the rollout gate.
 *
 * <p>A backlog counts only for a while after this node's shards have changed. One that outlasts
 * that period is the fleet's steady state, under throttling for example, and waiting would not
 * reduce it.
 */
final class BacklogCheck {
  private static final Duration BACKLOG_PERIOD = Duration.ofSeconds(20);
  private static final int MAX_PENDING_LOADS = 24;
  private static final Duration MAX_COMMIT_LAG = Duration.ofSeconds(1);

  private final TaskScope scope;
  private final NodeConfig config;
  private final OwnedShards shards;
  private final CellLoader loader;
  private final CommitLog commitLog;
  private long shardChangeNanos;

  BacklogCheck(
      TaskScope scope,
      NodeConfig config,
      OwnedShards shards,
      CellLoader loader,
      CommitLog commitLog) {
    this.scope = scope;
    this.config = config;
    this.shards = shards;
    this.loader = loader;
    this.commitLog = commitLog;
    shards.addListener(_ -> shardChangeNanos = scope.readNanos());
  }

  List<String> listViolations() {
    List<String> violations = new ArrayList<>();
    if (!scope.hasElapsed(shardChangeNanos, BACKLOG_PERIOD)) {
      checkBound(violations, "pending loads", loader.getPendingLoadCount(), MAX_PENDING_LOADS);
      checkBound(
          violations,
          "uncheckpointed bytes",
          shards.sumOverShards(Shard::getUncheckpointedBytes),
          config.getMaxUncheckpointedBytes() / 2);
      checkBound(
          violations,
          "ms of commit lag",
          commitLog.getCommitLag().toMillis(),
          MAX_COMMIT_LAG.toMillis());
    }
    return violations;
  }

  private static void checkBound(List<String> violations, String unit, long value, long bound) {
    if (value > bound) {
      violations.add("has %d %s, expected at most %d".formatted(value, unit, bound));
    }
  }
}
