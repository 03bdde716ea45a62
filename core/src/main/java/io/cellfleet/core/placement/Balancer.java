package io.cellfleet.core.placement;

import io.cellfleet.core.async.TaskScope;
import io.cellfleet.core.handoff.HandoffReceiver;
import io.cellfleet.core.membership.Member;
import io.cellfleet.core.membership.Membership;
import io.cellfleet.core.memory.MemoryBudget;
import io.cellfleet.core.ownership.OwnedShards;
import io.cellfleet.core.ownership.Shard;
import io.cellfleet.core.proto.HandoffOffer;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * Evens out the nodes' shares of the hash space, for example after a node has joined.
 *
 * <p>A shard's share never changes, unlike its load or its resident bytes, and each move strictly
 * reduces the imbalance. Balancing therefore terminates, and ownership cannot oscillate. It also
 * waits until the imbalance has lasted, skips shards that have just moved, and pauses during a
 * deploy.
 */
public final class Balancer {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);
  private static final Duration MIN_IMBALANCE_DURATION = Duration.ofSeconds(5);
  private static final Duration SHARD_COOLDOWN = Duration.ofSeconds(10);
  private static final Duration DRAIN_COOLDOWN = Duration.ofSeconds(12);
  private static final Duration MIXED_VERSION_COOLDOWN = Duration.ofMinutes(2);
  private static final Duration STATE_TRANSFER_TIMEOUT = Duration.ofSeconds(20);
  private static final double TOLERANCE = 0.1;

  /** Above this multiple of the mean, as when a fleet first forms, a node sheds without waiting. */
  private static final double SEVERE_RATIO = 2;

  private static final int MAX_SEVERE_MOVES = 6;

  /**
   * When deploys never pause, a node that they skip would otherwise collect more and more shards.
   */
  private static final Duration MAX_DEPLOY_DELAY = Duration.ofMinutes(1);

  private static final double OVERDUE_RATIO = 1.5;

  /** A full target must free this share of its limit, or fluctuations would cause late moves. */
  private static final double MEMORY_HYSTERESIS = 0.1;

  private final TaskScope scope;
  private final String appVersion;
  private final Membership membership;
  private final OwnedShards shards;
  private final ShardMover mover;
  private final BooleanSupplier enabled;

  /** The targets that were found to have no room for a shard. */
  private final Set<Member> fullTargets = new HashSet<>();

  private long balancedNanos;

  public Balancer(
      TaskScope scope,
      String appVersion,
      Membership membership,
      OwnedShards shards,
      ShardMover mover,
      BooleanSupplier enabled) {
    this.scope = scope;
    this.appVersion = appVersion;
    this.membership = membership;
    this.shards = shards;
    this.mover = mover;
    this.enabled = enabled;
  }

  public void startBalancing() {
    balancedNanos = scope.readNanos();
    membership.addListener(
        incarnation -> fullTargets.removeIf(target -> target.getIncarnation().equals(incarnation)));
    scope.repeat(CHECK_INTERVAL, this::startMoves);
  }

  private void startMoves() {
    double meanShare = mover.getMeanShare();
    double ownShare =
        shards.getShare()
            - mover.getShardsInFlight().stream()
                .mapToDouble(shard -> shard.getId().getShare())
                .sum();
    double underloadedShare =
        (ownShare > (1 + TOLERANCE) * meanShare ? 1 : 1 - TOLERANCE) * meanShare;
    Predicate<Member> isUnderloaded = target -> mover.getProjectedShare(target) < underloadedShare;
    if (ownShare <= meanShare
        || !enabled.getAsBoolean()
        || membership.listMembers(Member::isAcceptingShards).stream().noneMatch(isUnderloaded)) {
      balancedNanos = scope.readNanos();
      return;
    }
    boolean severe = ownShare > SEVERE_RATIO * meanShare;
    boolean overdue =
        ownShare > OVERDUE_RATIO * meanShare && scope.hasElapsed(balancedNanos, MAX_DEPLOY_DELAY);
    if ((isDeployInProgress() && !overdue)
        || mover.getShardsInFlight().size() >= (severe ? MAX_SEVERE_MOVES : 1)
        || !(severe || scope.hasElapsed(balancedNanos, MIN_IMBALANCE_DURATION))) {
      return;
    }
    List<Shard> movableShards =
        shards.listShards().stream()
            .filter(shard ->
                !shard.isBusy() && (severe || !mover.hasMovedWithin(shard, SHARD_COOLDOWN)))
            .toList();
    if (movableShards.isEmpty()) {
      return;
    }
    for (Member target :
        mover.listTargetsByShare(isUnderloaded.and(member -> !mover.hasJustRefused(member)))) {
      Optional<Shard> shard = chooseShard(movableShards, target, ownShare);
      markTargetIfFull(target, movableShards);
      if (shard.isPresent()) {
        scope.spawn(
            mover.moveShard(
                shard.get(),
                target,
                // Other sources see the same routes, so the target checks that it is still
                // underloaded.
                HandoffOffer.newBuilder()
                    .setReason("balance")
                    .setSourceShare(ownShare)
                    .setMaxTargetShare(underloadedShare + shard.get().getId().getShare()),
                scope.readNanos() + STATE_TRANSFER_TIMEOUT.toNanos()));
        startMoves();
        return;
      }
    }
  }

  /**
   * Returns the widest shard that moves at most half of the difference in shares, and fits the
   * target.
   */
  private Optional<Shard> chooseShard(List<Shard> movableShards, Member target, double ownShare) {
    double targetShare = mover.getProjectedShare(target);
    long spareBytes = computeSpareBytes(target);

    return movableShards.stream()
        .filter(shard -> shard.getId().getShare() <= (ownShare - targetShare) / 2)
        .filter(shard ->
            shard.getHeapBytes() <= spareBytes
                || HandoffReceiver.justifiesEviction(
                    targetShare + shard.getId().getShare(), ownShare))
        .filter(shard -> !mover.wouldReturn(shard, target))
        .min(
            Comparator.comparingInt((Shard shard) -> shard.getId().getDepth())
                .thenComparingLong(Shard::getHeapBytes));
  }

  private void markTargetIfFull(Member target, List<Shard> movableShards) {
    long spareBytes = computeSpareBytes(target);
    if (movableShards.stream().anyMatch(shard -> shard.getHeapBytes() > spareBytes)) {
      fullTargets.add(target);
    }
  }

  private long computeSpareBytes(Member target) {
    double margin = fullTargets.contains(target) ? MEMORY_HYSTERESIS : 0;
    return MemoryBudget.computeSpareBytes(target.getStatus())
        - (long) (margin * target.getStatus().getMemoryLimitBytes());
  }

  private boolean isDeployInProgress() {
    boolean mixedVersions = membership.hasOtherAppVersion(appVersion);
    return !scope.hasElapsed(
        membership.getLastDrainNanos(), mixedVersions ? MIXED_VERSION_COOLDOWN : DRAIN_COOLDOWN);
  }
}
