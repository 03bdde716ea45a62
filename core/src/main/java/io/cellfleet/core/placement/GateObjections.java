package io.cellfleet.core.placement;

import io.cellfleet.core.async.TaskScope;
import io.cellfleet.core.checkpoint.CellLoader;
import io.cellfleet.core.config.NodeConfig;
import io.cellfleet.core.log.CommitLog;
import io.cellfleet.core.ownership.OwnedShards;
import io.cellfleet.core.ownership.Shard;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * This node's reasons against another drain.
 *
 * <p>A backlog counts only for a while after this node's shards have changed. One that outlasts
 * that period is the fleet's steady state, under throttling for example, and waiting would not
 * reduce it.
 */
public final class GateObjections {
  private static final Duration BACKLOG_PERIOD = Duration.ofSeconds(20);
  private static final int MAX_PENDING_LOADS = 24;
  private static final Duration MAX_COMMIT_LAG = Duration.ofSeconds(1);

  private final TaskScope scope;
  private final NodeConfig config;
  private final OwnedShards shards;
  private final CellLoader loader;
  private final CommitLog commitLog;
  private long shardChangeNanos;

  public GateObjections(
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

  public List<String> listObjections() {
    List<String> objections = new ArrayList<>();
    if (!scope.hasElapsed(shardChangeNanos, BACKLOG_PERIOD)) {
      checkBound(objections, "pending loads", loader.getPendingLoadCount(), MAX_PENDING_LOADS);
      checkBound(
          objections,
          "uncheckpointed bytes",
          shards.sumOverShards(Shard::getUncheckpointedBytes),
          config.getMaxUncheckpointedBytes() / 2);
      checkBound(
          objections,
          "ms of commit lag",
          commitLog.getCommitLag().toMillis(),
          MAX_COMMIT_LAG.toMillis());
    }
    return objections;
  }

  private static void checkBound(List<String> objections, String unit, long value, long bound) {
    if (value > bound) {
      objections.add("has %d %s, expected at most %d".formatted(value, unit, bound));
    }
  }
}
