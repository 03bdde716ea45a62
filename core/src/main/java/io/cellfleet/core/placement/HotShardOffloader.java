package io.cellfleet.core.placement;

import io.cellfleet.core.async.TaskScope;
import io.cellfleet.core.config.Tuning;
import io.cellfleet.core.membership.Member;
import io.cellfleet.core.membership.StatusExchange;
import io.cellfleet.core.memory.MemoryBudget;
import io.cellfleet.core.ownership.OwnedShards;
import io.cellfleet.core.ownership.Shard;
import io.cellfleet.core.proto.HandoffOffer;
import java.time.Duration;
import java.util.Comparator;
import java.util.function.BooleanSupplier;

/**
 * Gives a shard that dominates this node's traffic to a warm peer, while this node is still
 * compiling its code or is slower than its peers.
 *
 * <p>The shard itself may be what makes each owner lag. So it never returns to a recent owner, and
 * stays where it is after {@code MAX_RECENT_MOVES}.
 */
public final class HotShardOffloader {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);
  private static final int MAX_RECENT_MOVES = 3;
  private static final Duration STATE_TRANSFER_TIMEOUT = Duration.ofSeconds(5);

  /** Sources that compared all peers would all choose the same one. */
  private static final int TARGET_SAMPLE_COUNT = 8;

  private final TaskScope scope;
  private final OwnedShards shards;
  private final ShardMover mover;
  private final long minRequestRate;
  private final BooleanSupplier enabled;
  private final BooleanSupplier cold;
  private final StatusExchange statuses;

  public HotShardOffloader(
      TaskScope scope,
      Tuning tuning,
      OwnedShards shards,
      ShardMover mover,
      StatusExchange statuses,
      BooleanSupplier cold,
      BooleanSupplier enabled) {
    this.scope = scope;
    this.shards = shards;
    this.mover = mover;
    this.minRequestRate = tuning.hotShardRequestRate();
    this.statuses = statuses;
    this.cold = cold;
    this.enabled = enabled;
  }

  public void startOffloading() {
    scope.repeat(
        CHECK_INTERVAL,
        () -> {
          if (enabled.getAsBoolean()) {
            shards.listShards().stream()
                .filter(this::shouldOffload)
                .filter(this::isDominant)
                .filter(shard -> mover.countRecentMoves(shard) < MAX_RECENT_MOVES)
                .findFirst()
                .ifPresent(this::startMove);
          }
        });
  }

  /**
   * Mere slowness moves only a shard that has just become hot, so a lasting hot spot comes to rest.
   */
  private boolean shouldOffload(Shard shard) {
    return cold.getAsBoolean()
        || statuses.isLagging()
        || (statuses.isSlow() && shard.getRequestRate().getSustainedRate() < minRequestRate / 2);
  }

  private boolean isDominant(Shard shard) {
    long rate = shard.getRequestRate().getLatestRate();
    return !shard.isBusy()
        && rate >= minRequestRate
        && 3 * rate > shards.sumOverShards(owned -> owned.getRequestRate().getLatestRate());
  }

  private static double estimateLoad(Member target) {
    return (double) target.getStatus().getLogBytesPerSecond()
        * target.getStatus().getRoundTripNanos();
  }

  private void startMove(Shard shard) {
    mover.listTargets().stream()
        .filter(target ->
            !mover.wouldOverload(shard, target)
                && !mover.wouldReturn(shard, target)
                && !mover.hasJustRefused(target)
                && shard.getHeapBytes() <= MemoryBudget.computeSpareBytes(target.getStatus()))
        .limit(TARGET_SAMPLE_COUNT)
        .min(
            Comparator.comparing(mover::isYoung)
                .thenComparingDouble(HotShardOffloader::estimateLoad))
        .ifPresent(target ->
            scope.spawn(
                mover.moveShard(
                    shard,
                    target,
                    HandoffOffer.newBuilder().setReason("hot_shard"),
                    scope.readNanos() + STATE_TRANSFER_TIMEOUT.toNanos())));
  }
}
