package io.cellfleet.core.placement;

import io.cellfleet.core.async.TaskScope;
import io.cellfleet.core.bucket.Bucket;
import io.cellfleet.core.lease.LeaseKeeper;
import io.cellfleet.core.membership.Member;
import io.cellfleet.core.membership.Membership;
import io.cellfleet.core.ownership.OwnedShards;
import io.cellfleet.core.ownership.Shard;
import io.cellfleet.core.proto.HandoffOffer;
import java.time.Duration;
import java.util.Comparator;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Gives away all of this node's shards within the drain deadline of 40 seconds.
 *
 * <p>Moves are paced by shards and bytes in flight, and slow down while the store throttles. As
 * time runs short, shards move without their resident state, and finally are released without a
 * target. Targets that run a newer version come first, so that a deploy moves each cell about once.
 */
public final class Drainer {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);
  private static final Duration STATE_TRANSFER_DEADLINE = Duration.ofSeconds(22);
  private static final Duration HANDOFF_DEADLINE = Duration.ofSeconds(27);

  /**
   * A refusal is often momentary, so the best target is retried until the drain has stalled this
   * long.
   */
  private static final Duration PREFERRED_TARGET_TIMEOUT = Duration.ofMillis(800);

  /** After this drain duration, an unsaturated target takes precedence over a lower share. */
  private static final Duration COLD_TARGET_DEADLINE = Duration.ofMillis(1_500);

  private static final int MAX_MOVES = 6;
  private static final int MAX_THROTTLED_MOVES = 3;
  private static final int MAX_RELEASES = 32;
  private static final long MAX_MOVING_BYTES = 128 << 20;

  /** A target is filled up to this multiple of the mean share before shards overflow to others. */
  private static final double OVERFLOW_RATIO = 1.3;

  private final TaskScope scope;
  private final Bucket bucket;
  private final LeaseKeeper lease;
  private final Membership membership;
  private final OwnedShards shards;
  private final ShardMover mover;
  private final BooleanSupplier enabled;
  private long startNanos;
  private long progressNanos;
  private int releaseCount;
  private boolean drained;

  /** Creates a drainer that runs whenever {@code enabled} is true. */
  public Drainer(
      TaskScope scope,
      Bucket bucket,
      LeaseKeeper lease,
      Membership membership,
      OwnedShards shards,
      ShardMover mover,
      BooleanSupplier enabled) {
    this.scope = scope;
    this.bucket = bucket;
    this.lease = lease;
    this.membership = membership;
    this.shards = shards;
    this.mover = mover;
    this.enabled = enabled;
    this.startNanos = scope.readNanos();
    shards.addListener(_ -> progressNanos = scope.readNanos());
    scope.repeat(CHECK_INTERVAL, this::startMoves);
  }

  /** From now on, a shard that a delayed handoff brings here is released at once. */
  public void markDrained() {
    drained = true;
  }

  public void startMoves() {
    if (!enabled.getAsBoolean()) {
      startNanos = scope.readNanos();
      progressNanos = startNanos;
      return;
    }
    boolean releasing =
        drained
            || scope.hasElapsed(startNanos, HANDOFF_DEADLINE)
            || membership.listMembers(Member::isAcceptingShards).isEmpty();
    for (Shard shard : shards.listShards()) {
      if (!shard.isBusy()
          && shards.contains(shard)
          && !(releasing ? startRelease(shard) : startMove(shard))) {
        return;
      }
    }
  }

  private boolean startRelease(Shard shard) {
    if (releaseCount >= MAX_RELEASES) {
      return false;
    }
    releaseCount++;
    scope.spawn(
        mover
            .releaseShard(shard)
            .thenRun(() -> {
              releaseCount--;
              startMoves();
            }));
    return true;
  }

  private boolean startMove(Shard shard) {
    boolean withState = !scope.hasElapsed(startNanos, STATE_TRANSFER_DEADLINE);
    Set<Shard> moving = mover.getShardsInFlight();
    if (moving.size() >= (withState && bucket.isThrottled() ? MAX_THROTTLED_MOVES : MAX_MOVES)
        || (withState
            && moving.stream().mapToLong(Shard::getHeapBytes).sum() >= MAX_MOVING_BYTES)) {
      return false;
    }
    Optional<Member> target = chooseTarget(shard);
    target.ifPresent(member ->
        scope.spawn(
            mover
                .moveShard(
                    shard,
                    member,
                    buildTerms(shard, member),
                    startNanos + STATE_TRANSFER_DEADLINE.toNanos())
                .thenRun(this::startMoves)));
    return target.isPresent();
  }

  /**
   * Nodes that drain together choose the same targets, so a target that seems to have room checks
   * that itself.
   */
  private HandoffOffer.Builder buildTerms(Shard shard, Member target) {
    double maxShare = OVERFLOW_RATIO * mover.getMeanShare();
    return HandoffOffer.newBuilder()
        .setReason("drain")
        .setMaxTargetShare(wouldExceed(shard, target, maxShare) ? 0 : maxShare);
  }

  private boolean wouldExceed(Shard shard, Member target, double maxShare) {
    return mover.getProjectedShare(target) + shard.getId().getShare() > maxShare;
  }

  private Optional<Member> chooseTarget(Shard shard) {
    double maxShare = OVERFLOW_RATIO * mover.getMeanShare();
    boolean retryPreferred = !scope.hasElapsed(progressNanos, PREFERRED_TARGET_TIMEOUT);
    boolean avoidSaturated = scope.hasElapsed(startNanos, COLD_TARGET_DEADLINE);
    return mover.listTargets().stream()
        .filter(target -> retryPreferred || !mover.hasJustRefused(target))
        .min(
            Comparator.comparing((Member target) -> mover.wouldReturn(shard, target))
                .thenComparing(target -> wouldExceed(shard, target, maxShare))
                .thenComparing(target -> mover.wouldOverload(shard, target))
                .thenComparing(target -> !target.runsNewerVersionThan(lease.getPublishedLease()))
                .thenComparing(target -> avoidSaturated && mover.isSaturated(target))
                .thenComparingDouble(mover::getProjectedShare))
        .filter(target -> !mover.hasJustRefused(target) && !mover.isSaturated(target));
  }
}
