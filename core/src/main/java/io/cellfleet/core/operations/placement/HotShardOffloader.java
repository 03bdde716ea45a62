package io.cellfleet.core.operations.placement;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.shard.ownership.OwnedShards;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Runs {@link PlacementPolicy#planOffload} often enough to move a shard before its queue fills. */
final class HotShardOffloader {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);
  private static final Duration STATE_TRANSFER_TIMEOUT = Duration.ofSeconds(5);

  /**
   * Only this many random peers are considered as targets. If every source compared all peers, all
   * sources would choose the same one.
   */
  private static final int TARGET_SAMPLE_COUNT = 8;

  private final TaskScope scope;
  private final OwnedShards shards;
  private final ShardMover mover;
  private final BooleanSupplier enabled;

  HotShardOffloader(
      TaskScope scope, OwnedShards shards, ShardMover mover, BooleanSupplier enabled) {
    this.scope = scope;
    this.shards = shards;
    this.mover = mover;
    this.enabled = enabled;
  }

  void startTimers() {
    scope.repeat(CHECK_INTERVAL, this::startMove);
  }

  private void startMove() {
    PlacementPolicy policy = mover.getPolicy();
    List<ShardLoad> hotShards =
        shards.listShards().stream()
            .filter(shard ->
                !shard.isBusy()
                    && shard.getRequestRate().getLatestRate() >= policy.hotRequestRate())
            // A node at full weight absorbs a burst, which may end before a move has paid off.
            .filter(shard ->
                shard.getRequestRate().getSustainedRate() >= policy.hotRequestRate()
                    || mover.describeSource().weight() < 1)
            .filter(shard -> !mover.isDominatedByOneCell(shard))
            .map(mover::describeShard)
            .toList();
    if (hotShards.isEmpty() || !enabled.getAsBoolean()) {
      return;
    }
    List<NodeLoad> targets =
        mover.describePeers().stream()
            .filter(mover::isAvailable)
            .limit(TARGET_SAMPLE_COUNT)
            .toList();
    policy
        .planOffload(mover.describeSource(), hotShards, targets)
        .ifPresent(move ->
            scope.spawn(
                mover.moveShard(move, scope.readNanos() + STATE_TRANSFER_TIMEOUT.toNanos())));
  }
}
