package io.cellfleet.core.operations.placement;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingDouble;
import static java.util.Comparator.comparingInt;
import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.toCollection;

import io.cellfleet.core.shard.handoff.HandoffReceiver;
import io.cellfleet.core.shard.handoff.HandoffTerms;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/**
 * Chooses which shard moves to which node. Every method is a pure function; of equal candidates,
 * the first wins.
 *
 * <p>A shard is hot for a node if its request rate reaches {@code hotRequestRate} times the node's
 * weight. Hot shards are placed by utilization. All others are placed by their share of the hash
 * space, which unlike load and weight never changes, so balancing terminates.
 *
 * <p>Invariant: a shard returns to a recent owner only in a drain, and only if it would overfill
 * every other target.
 */
record PlacementPolicy(long hotRequestRate) {
  static final int MAX_CONCURRENT_MOVES = 6;

  /** How long a deploy may take from one start or drain to the next drain. */
  static final Duration DEPLOY_STEP_TIMEOUT = Duration.ofMinutes(2);

  /** A drain fills a target up to this multiple of the mean share before it uses others. */
  private static final double OVERFLOW_RATIO = 1.3;

  private static final double SHARE_TOLERANCE = 0.1;

  /** A move stalls the shard's requests, so it must reduce their utilization to this fraction. */
  static final double MAX_UTILIZATION_RATIO = 0.6;

  /** A shard may itself be what makes each owner slow, so offloading stops after this many. */
  private static final int MAX_RECENT_OWNERS = 3;

  /** At most one node in this many owns nothing because it is slow, so capacity hardly falls. */
  private static final int NODES_PER_EVACUATED_NODE = 10;

  record PlannedMove(ShardLoad shard, NodeLoad target, HandoffTerms terms) {}

  /** The node that replaces a draining one, which owned {@code share} when its drain began. */
  record Successor(String incarnation, double share) {}

  /** Returns each node's share in a balanced fleet of the source and {@code peerCount} peers. */
  static double computeMeanShare(int peerCount) {
    return 1.0 / (1 + peerCount);
  }

  /** Returns those of the slow nodes that should own no shard. Every node chooses the same ones. */
  static List<String> selectEvacuatedNodes(Stream<String> slowIncarnations, int nodeCount) {
    return slowIncarnations.sorted().limit(nodeCount / NODES_PER_EVACUATED_NODE).toList();
  }

  /** Requests wait behind state transfers, so a node of low weight gets fewer at once. */
  static boolean hasTransferCapacity(NodeLoad target) {
    return target.inboundTransferCount() < MAX_CONCURRENT_MOVES * Math.max(target.weight(), 0.5);
  }

  /**
   * Chooses among the newer-version nodes that await shards, oldest first. Traffic between zones is
   * billed, so the draining nodes first take the candidates in their own zones, and then the rest.
   *
   * @param drainingZones the zone of each node that drains now, in an order that all of them share
   * @param drainIndex the source's index in {@code drainingZones}
   */
  static Optional<Successor> chooseSuccessor(
      double sourceShare, List<NodeLoad> peers, List<String> drainingZones, int drainIndex) {
    List<NodeLoad> candidates =
        peers.stream()
            .filter(peer -> peer.newerVersion() && peer.share() <= computeCanaryShare(peers))
            .sorted(
                comparingLong(NodeLoad::ageSeconds).reversed().thenComparing(NodeLoad::incarnation))
            .collect(toCollection(ArrayList::new));
    int unmatchedCount = 0;
    for (int index = 0; index < drainingZones.size(); index++) {
      String zone = drainingZones.get(index);
      Optional<NodeLoad> match =
          candidates.stream().filter(peer -> peer.zone().equals(zone)).findFirst();
      if (match.isPresent() && index == drainIndex) {
        return Optional.of(new Successor(match.get().incarnation(), sourceShare));
      }
      match.ifPresent(candidates::remove);
      if (match.isEmpty() && index < drainIndex) {
        unmatchedCount++;
      }
    }
    return candidates.stream()
        .skip(unmatchedCount)
        .findFirst()
        .map(peer -> new Successor(peer.incarnation(), sourceShare));
  }

  /**
   * Places a shard of a draining node. Newer versions come first, so that a deploy moves each cell
   * about once.
   *
   * @param urgent whether to pass over a target that has no transfer capacity for an equivalent one
   * @return nothing if the shard should wait for the best target's transfer capacity
   */
  Optional<PlannedMove> planDrain(
      ShardLoad shard,
      List<NodeLoad> targets,
      double meanShare,
      Optional<Successor> successor,
      boolean urgent) {
    Predicate<NodeLoad> isSuccessor =
        target ->
            successor.filter(node -> node.incarnation().equals(target.incarnation())).isPresent();
    ToDoubleFunction<NodeLoad> inheritedShare =
        target -> isSuccessor.test(target) ? successor.orElseThrow().share() : 0;
    ToDoubleFunction<NodeLoad> maxShare =
        target -> Math.max(OVERFLOW_RATIO * meanShare, inheritedShare.applyAsDouble(target));
    Predicate<NodeLoad> overflows =
        target -> shard.computeNewShare(target) > maxShare.applyAsDouble(target);
    // Avoid the shard's recent owners only if another target stays within maxShare. The shard has
    // to move, and returning it is better than overloading a node.
    boolean avoidsReturn =
        targets.stream()
            .anyMatch(target -> !shard.wouldReturnTo(target) && !overflows.test(target));
    return targets.stream()
        .min(
            comparing((NodeLoad target) -> avoidsReturn && shard.wouldReturnTo(target))
                .thenComparingDouble(target ->
                    isHot(shard, target) ? target.computeUtilization(shard.requestRate()) : 0)
                .thenComparing(overflows::test)
                .thenComparing(target -> !target.newerVersion())
                .thenComparing(target -> urgent && !hasTransferCapacity(target))
                .thenComparing(
                    target -> shard.computeNewShare(target) > inheritedShare.applyAsDouble(target))
                .thenComparing(compareByShare(meanShare)))
        .filter(PlacementPolicy::hasTransferCapacity)
        // Nodes that drain together choose the same targets, so the target checks the limit too.
        .map(target ->
            new PlannedMove(
                shard,
                target,
                new HandoffTerms.Drain(
                    overflows.test(target)
                        ? HandoffTerms.UNLIMITED_SHARE
                        : maxShare.applyAsDouble(target))));
  }

  /** Places a shard of a slow node as a drain would, but never by eviction or on a recent owner. */
  Optional<PlannedMove> planEvacuation(
      List<ShardLoad> shards, List<NodeLoad> targets, double meanShare) {
    return shards.stream()
        .flatMap(shard ->
            planDrain(
                shard,
                targets.stream().filter(shard::fitsWithoutReturning).toList(),
                meanShare,
                /* successor= */ Optional.empty(),
                /* urgent= */ true)
                .stream())
        .findFirst()
        .map(move -> new PlannedMove(move.shard(), move.target(), new HandoffTerms.Evacuation()));
  }

  /** Moves the hottest shard for which one of {@code targets} has much more capacity. */
  Optional<PlannedMove> planOffload(
      NodeLoad source, List<ShardLoad> shards, List<NodeLoad> targets) {
    double maxUtilization = MAX_UTILIZATION_RATIO * source.computeUtilization(0);
    return shards.stream()
        .filter(shard ->
            shard.requestRate() >= hotRequestRate
                && shard.recentOwners().size() < MAX_RECENT_OWNERS)
        .sorted(comparingLong(ShardLoad::requestRate).reversed())
        .flatMap(shard ->
            targets.stream()
                .filter(target ->
                    shard.fitsWithoutReturning(target)
                        && target.computeUtilization(shard.requestRate()) <= maxUtilization)
                .min(comparingDouble(target -> target.computeUtilization(shard.requestRate())))
                .map(target -> new PlannedMove(shard, target, new HandoffTerms.Offload()))
                .stream())
        .findFirst();
  }

  /** Gives the only node of a newer version some traffic, by which the rollout gate judges it. */
  Optional<PlannedMove> planCanary(NodeLoad source, List<ShardLoad> shards, List<NodeLoad> peers) {
    List<NodeLoad> upgraded = peers.stream().filter(NodeLoad::newerVersion).toList();
    if (upgraded.size() != 1) {
      return Optional.empty();
    }
    NodeLoad canary = upgraded.getFirst();
    var terms = new HandoffTerms.Balance(source.share(), computeCanaryShare(peers));
    return chooseShard(
            source,
            shards.stream()
                .filter(shard -> terms.allowsShare(shard.computeNewShare(canary)))
                .toList(),
            canary)
        .map(shard -> new PlannedMove(shard, canary, terms));
  }

  /**
   * Returns the share below which a peer should receive shards from a node of {@code sourceShare}.
   */
  static double computeUnderloadedShare(double sourceShare, double meanShare) {
    if (sourceShare <= meanShare) {
      return 0;
    }
    return sourceShare > (1 + SHARE_TOLERANCE) * meanShare
        ? meanShare
        : (1 - SHARE_TOLERANCE) * meanShare;
  }

  /** Reduces the imbalance of shares. A new node of a newer version is left for a drain to fill. */
  Optional<PlannedMove> planBalance(
      NodeLoad source, List<ShardLoad> shards, List<NodeLoad> targets, double meanShare) {
    double underloadedShare = computeUnderloadedShare(source.share(), meanShare);
    return targets.stream()
        .filter(target -> target.share() < underloadedShare)
        .filter(target ->
            !target.newerVersion() || target.ageSeconds() >= DEPLOY_STEP_TIMEOUT.toSeconds())
        .sorted(compareByShare(meanShare))
        .flatMap(target ->
            chooseShard(source, shards, target)
                // Other sources see the same routes, so the target checks that it is still
                // underloaded.
                .map(shard ->
                    new PlannedMove(
                        shard,
                        target,
                        new HandoffTerms.Balance(
                            source.share(), underloadedShare + shard.id().getShare())))
                .stream())
        .findFirst();
  }

  /** Returns the widest shard that moves at most half of the difference in shares, and fits. */
  private Optional<ShardLoad> chooseShard(
      NodeLoad source, List<ShardLoad> shards, NodeLoad target) {
    return shards.stream()
        .filter(shard -> shard.id().getShare() <= (source.share() - target.share()) / 2)
        .filter(shard ->
            shard.heapBytes() <= target.availableBytes()
                || HandoffReceiver.allowsEviction(shard.computeNewShare(target), source.share()))
        .filter(shard ->
            !isHot(shard, target)
                || target.computeUtilization(shard.requestRate()) <= source.computeUtilization(0))
        .filter(shard -> !shard.wouldReturnTo(target))
        .min(
            comparingInt((ShardLoad shard) -> shard.id().getDepth())
                .thenComparingLong(ShardLoad::heapBytes));
  }

  /**
   * Orders targets by their share. Traffic between zones is billed, so one in the source's zone
   * wins unless the difference is large enough to cause a balancing move.
   */
  private static Comparator<NodeLoad> compareByShare(double meanShare) {
    return comparingDouble(
        target -> target.share() + (target.otherZone() ? SHARE_TOLERANCE * meanShare : 0));
  }

  private static double computeCanaryShare(List<NodeLoad> peers) {
    return computeMeanShare(peers.size()) / 2;
  }

  private boolean isHot(ShardLoad shard, NodeLoad node) {
    return shard.requestRate() >= hotRequestRate * node.weight();
  }
}
