package io.cellfleet.core.operations.placement;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.cluster.membership.Member;
import io.cellfleet.core.cluster.membership.Membership;
import io.cellfleet.core.operations.placement.PlacementPolicy.PlannedMove;
import io.cellfleet.core.shard.ownership.OwnedShards;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Evens out the nodes' shares of the hash space, for example after a node has joined, and empties a
 * node whose machine is slow or that writes a busy log.
 *
 * <p>{@link PlacementPolicy} chooses the moves, and this class their time: it waits until the
 * imbalance has lasted, skips shards that have just moved, and pauses during a deploy.
 */
final class Balancer {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);
  private static final Duration MIN_IMBALANCE_DURATION = Duration.ofSeconds(5);
  private static final Duration SHARD_COOLDOWN = Duration.ofSeconds(10);
  private static final Duration DRAIN_COOLDOWN = Duration.ofSeconds(12);
  private static final Duration STATE_TRANSFER_TIMEOUT = Duration.ofSeconds(20);

  /** Above this multiple of the mean, as when a fleet first forms, a node sheds without waiting. */
  private static final double SEVERE_RATIO = 2;

  /**
   * Balancing resumes during a deploy once the imbalance has lasted this long and this node's share
   * exceeds {@code OVERDUE_RATIO} times the mean. Otherwise, under continuous deploys, a node that
   * is never restarted would accumulate shards.
   */
  private static final Duration MAX_DEPLOY_DELAY = Duration.ofMinutes(1);

  private static final double OVERDUE_RATIO = 1.5;

  /**
   * The fraction of its memory limit that is subtracted from the available bytes of a node in
   * {@code fullTargets}, so that small fluctuations of its memory use trigger no further moves.
   */
  private static final double MEMORY_HYSTERESIS = 0.1;

  private final TaskScope scope;
  private final String appVersion;
  private final Membership membership;
  private final OwnedShards shards;
  private final ShardMover mover;
  private final BooleanSupplier enabled;

  /** The targets that were found to have no room for a shard. */
  private final Set<String> fullTargets = new HashSet<>();

  private long balancedNanos;

  Balancer(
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

  void startTimers() {
    balancedNanos = scope.readNanos();
    membership.addListener(fullTargets::remove);
    scope.repeat(CHECK_INTERVAL, this::startMoves);
  }

  private void startMoves() {
    if (!enabled.getAsBoolean()) {
      balancedNanos = scope.readNanos();
      return;
    }
    NodeLoad source = mover.describeSource();
    List<NodeLoad> peers = mover.describePeers();
    (mover.isEvacuated()
            ? planEvacuation(peers)
            : planBalance(source, peers).or(() -> planCanary(source, peers)))
        .ifPresent(move -> {
          scope.spawn(mover.moveShard(move, scope.readNanos() + STATE_TRANSFER_TIMEOUT.toNanos()));
          startMoves();
        });
  }

  private Optional<PlannedMove> planEvacuation(List<NodeLoad> peers) {
    if (!mover.getShardsInFlight().isEmpty()) {
      return Optional.empty();
    }
    return mover
        .getPolicy()
        .planEvacuation(
            listMovableShards(/* ignoreCooldown= */ true),
            peers.stream().filter(mover::isAvailable).toList(),
            PlacementPolicy.computeMeanShare(peers.size()))
        .map(move -> new PlannedMove(move.shard(), move.target(), mover.getEvacuationTerms()));
  }

  private Optional<PlannedMove> planCanary(NodeLoad source, List<NodeLoad> peers) {
    if (!mover.getShardsInFlight().isEmpty() || !membership.hasOtherAppVersion(appVersion)) {
      return Optional.empty();
    }
    return mover
        .getPolicy()
        .planCanary(source, listMovableShards(/* ignoreCooldown= */ true), peers)
        .filter(move -> mover.isAvailable(move.target()));
  }

  private Optional<PlannedMove> planBalance(NodeLoad source, List<NodeLoad> peers) {
    double meanShare = PlacementPolicy.computeMeanShare(peers.size());
    double underloadedShare = PlacementPolicy.computeUnderloadedShare(source.share(), meanShare);
    List<NodeLoad> underloaded =
        peers.stream().filter(peer -> peer.share() < underloadedShare).toList();
    if (underloaded.isEmpty()) {
      balancedNanos = scope.readNanos();
      return Optional.empty();
    }
    boolean severe = source.share() > SEVERE_RATIO * meanShare;
    boolean overdue =
        source.share() > OVERDUE_RATIO * meanShare
            && scope.hasElapsed(balancedNanos, MAX_DEPLOY_DELAY);
    if ((isDeployInProgress() && !overdue)
        || mover.getShardsInFlight().size() >= (severe ? PlacementPolicy.MAX_CONCURRENT_MOVES : 1)
        || !(severe || scope.hasElapsed(balancedNanos, MIN_IMBALANCE_DURATION))) {
      return Optional.empty();
    }
    List<ShardLoad> movableShards = listMovableShards(severe);
    List<NodeLoad> targets =
        underloaded.stream().filter(mover::isAvailable).map(this::applyMemoryHysteresis).toList();
    for (NodeLoad target : targets) {
      if (movableShards.stream().anyMatch(shard -> shard.heapBytes() > target.availableBytes())) {
        fullTargets.add(target.incarnation());
      }
    }
    return mover.getPolicy().planBalance(source, movableShards, targets, meanShare);
  }

  private List<ShardLoad> listMovableShards(boolean ignoreCooldown) {
    return shards.listShards().stream()
        .filter(shard ->
            !shard.isBusy() && (ignoreCooldown || !mover.hasMovedWithin(shard, SHARD_COOLDOWN)))
        .filter(shard -> !mover.isDominatedByOneCell(shard))
        .map(mover::describeShard)
        .toList();
  }

  private NodeLoad applyMemoryHysteresis(NodeLoad target) {
    if (!fullTargets.contains(target.incarnation())) {
      return target;
    }
    Member member = Objects.requireNonNull(membership.findMember(target.incarnation()));
    return target.subtractSpareBytes(
        (long) (MEMORY_HYSTERESIS * member.getStatus().getMemoryLimitBytes()));
  }

  private boolean isDeployInProgress() {
    boolean mixedVersions = membership.hasOtherAppVersion(appVersion);
    return !scope.hasElapsed(
        membership.getLastDrainNanos(),
        mixedVersions ? PlacementPolicy.DEPLOY_STEP_TIMEOUT : DRAIN_COOLDOWN);
  }
}
