package io.cellfleet.core.operations.placement;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.config.Tuning;
import io.cellfleet.core.base.time.StoreClock;
import io.cellfleet.core.cluster.membership.CapacityWeight;
import io.cellfleet.core.cluster.membership.Member;
import io.cellfleet.core.cluster.membership.Membership;
import io.cellfleet.core.cluster.membership.StatusExchange;
import io.cellfleet.core.operations.placement.PlacementPolicy.PlannedMove;
import io.cellfleet.core.proto.Move;
import io.cellfleet.core.proto.NodeStatus;
import io.cellfleet.core.shard.handoff.HandoffSender;
import io.cellfleet.core.shard.handoff.HandoffTerms;
import io.cellfleet.core.shard.memory.MemoryBudget;
import io.cellfleet.core.shard.ownership.OwnedShards;
import io.cellfleet.core.shard.ownership.RouteTable;
import io.cellfleet.core.shard.ownership.Shard;
import io.cellfleet.core.storage.bucket.FormatVersion;
import io.cellfleet.core.storage.lease.LeaseKeeper;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Builds the inputs of {@link PlacementPolicy}, and executes and tracks the moves that it plans.
 */
final class ShardMover {
  /** A shard is not given back to an incarnation that it left less than this long ago. */
  private static final Duration RETURN_INTERVAL = Duration.ofMinutes(6);

  private static final Duration REFUSAL_BACKOFF = Duration.ofMillis(500);

  private static final Duration REPORTED_SHARE_TTL = Duration.ofSeconds(3);

  private final TaskScope scope;
  private final StoreClock clock;
  private final Membership membership;
  private final RouteTable routes;
  private final HandoffSender sender;
  private final LeaseKeeper lease;
  private final StatusExchange statuses;
  private final BooleanSupplier busyWriter;
  private final OwnedShards shards;
  private final PlacementPolicy policy;
  private final Map<Shard, Member> targetsInFlight = new LinkedHashMap<>();

  /** The shards in flight whose state is still being sent. The others only wait for the store. */
  private final Set<Shard> transferringShards = new HashSet<>();

  private final Set<String> refusingTargets = new HashSet<>();

  /**
   * The shares that targets reported in recent refusals. They include other sources' moves in
   * flight, which {@code routes} does not show yet.
   */
  private final Map<Member, Double> reportedShares = new HashMap<>();

  ShardMover(
      TaskScope scope,
      StoreClock clock,
      Membership membership,
      RouteTable routes,
      HandoffSender sender,
      LeaseKeeper lease,
      StatusExchange statuses,
      BooleanSupplier busyWriter,
      OwnedShards shards,
      Tuning tuning) {
    this.scope = scope;
    this.clock = clock;
    this.membership = membership;
    this.routes = routes;
    this.sender = sender;
    this.lease = lease;
    this.statuses = statuses;
    this.busyWriter = busyWriter;
    this.shards = shards;
    this.policy = new PlacementPolicy(tuning.hotShardRequestRate());
  }

  PlacementPolicy getPolicy() {
    return policy;
  }

  /** Describes this node without the shards that are leaving it. */
  NodeLoad describeSource() {
    List<Shard> remaining =
        shards.listShards().stream().filter(shard -> !targetsInFlight.containsKey(shard)).toList();
    long ageSeconds = Member.computeAgeSeconds(lease.getPublishedLease(), clock);
    return new NodeLoad(
        lease.getIncarnation(),
        ageSeconds,
        CapacityWeight.computeWeight(ageSeconds, statuses.isSlow()),
        sumShares(remaining),
        sumRequestRates(remaining),
        /* availableBytes= */ 0,
        /* newerVersion= */ false,
        lease.getPublishedLease().getZone(),
        /* otherZone= */ false,
        /* inboundTransferCount= */ 0);
  }

  /**
   * Returns whether this node should give all of its shards away, as a slow node or a busy writer.
   */
  boolean isEvacuated() {
    return requestsEvacuation() && listEvacuatedNodes().contains(lease.getIncarnation());
  }

  HandoffTerms getEvacuationTerms() {
    return statuses.isSlownessConfirmed()
        ? new HandoffTerms.Evacuation()
        : new HandoffTerms.WriterEvacuation();
  }

  private boolean requestsEvacuation() {
    return statuses.isSlownessConfirmed() || busyWriter.getAsBoolean();
  }

  private static boolean requestsEvacuation(NodeStatus status) {
    return (status.getSlow() && !status.getSlownessUnconfirmed()) || status.getBusyWriter();
  }

  private List<String> listEvacuatedNodes() {
    List<Member> peers = membership.listMembers(Member::isAcceptingShards);
    return PlacementPolicy.selectEvacuatedNodes(
        Stream.concat(
            peers.stream()
                .filter(peer -> requestsEvacuation(peer.getStatus()))
                .map(Member::getIncarnation),
            requestsEvacuation() ? Stream.of(lease.getIncarnation()) : Stream.empty()),
        1 + peers.size());
  }

  /** Describes the peers that accept shards and are not evacuated, in random order. */
  List<NodeLoad> describePeers() {
    List<Member> peers = new ArrayList<>(membership.listMembers(Member::isAcceptingShards));
    List<String> evacuated = listEvacuatedNodes();
    peers.removeIf(peer -> evacuated.contains(peer.getIncarnation()));
    Collections.shuffle(peers, scope.getRandom());
    return peers.stream().map(this::describePeer).toList();
  }

  private NodeLoad describePeer(Member peer) {
    List<Shard> inbound =
        targetsInFlight.keySet().stream()
            .filter(shard -> peer.equals(targetsInFlight.get(shard)))
            .toList();
    return new NodeLoad(
        peer.getIncarnation(),
        Member.computeAgeSeconds(peer.getLease(), clock),
        peer.computeWeight(clock),
        Math.max(
            routes.getShare(peer.getIncarnation()) + sumShares(inbound),
            reportedShares.getOrDefault(peer, 0.0)),
        peer.getStatus().getRequestsPerSecond() + sumRequestRates(inbound),
        MemoryBudget.computeSpareBytes(peer.getStatus()),
        peer.runsNewerVersionThan(lease.getPublishedLease()),
        peer.getLease().getZone(),
        !peer.getLease().getZone().equals(lease.getPublishedLease().getZone()),
        (int) inbound.stream().filter(transferringShards::contains).count());
  }

  /**
   * Returns whether one hot cell of {@code shard} gets most of this node's requests. Another owner
   * would be as busy, so a move would only pause that cell.
   */
  boolean isDominatedByOneCell(Shard shard) {
    long cellRate = shard.getRequestRate().getLatestRateOfBusiestCell();
    return cellRate >= policy.hotRequestRate()
        && cellRate > PlacementPolicy.MAX_UTILIZATION_RATIO * sumRequestRates(shards.listShards());
  }

  ShardLoad describeShard(Shard shard) {
    return new ShardLoad(
        shard.getId(),
        shard.getRequestRate().getLatestRate(),
        shard.getHeapBytes(),
        listMovesWithin(shard, RETURN_INTERVAL)
            .filter(move -> !precedesIsolation(move))
            .map(Move::getSourceIncarnation)
            .toList());
  }

  /**
   * Returns whether the source of {@code move} has been isolated since. Such a node has given up
   * all its shards, so it does not count as a recent owner.
   */
  private boolean precedesIsolation(Move move) {
    Member source = membership.findMember(move.getSourceIncarnation());
    return source != null && move.getDateSeconds() <= source.getStatus().getIsolationDateSeconds();
  }

  private static double sumShares(List<Shard> shards) {
    return shards.stream().mapToDouble(shard -> shard.getId().getShare()).sum();
  }

  private static long sumRequestRates(List<Shard> shards) {
    return shards.stream().mapToLong(shard -> shard.getRequestRate().getLatestRate()).sum();
  }

  /** Returns false during the backoff after a refusal by {@code target}. */
  boolean isAvailable(NodeLoad target) {
    return !refusingTargets.contains(target.incarnation());
  }

  Set<Shard> getShardsInFlight() {
    return targetsInFlight.keySet();
  }

  boolean hasMovedWithin(Shard shard, Duration duration) {
    return listMovesWithin(shard, duration).findAny().isPresent();
  }

  /** Executes {@code move}, which must have been planned in the current task of the event loop. */
  CompletableFuture<Void> moveShard(PlannedMove move, long stateDeadlineNanos) {
    Shard shard = Objects.requireNonNull(shards.findShard(move.shard().id().getStartHash()));
    Member target = Objects.requireNonNull(membership.findMember(move.target().incarnation()));
    if (shard.usesFormat2() && target.getStatus().getFormatVersion() < FormatVersion.FORMAT_2) {
      // An older node could still recover the target, whose lease will be upgraded shortly.
      recordRefusal(target, 0);
      return CompletableFuture.completedFuture(null);
    }
    targetsInFlight.put(shard, target);
    transferringShards.add(shard);
    return sender
        .moveShard(
            shard, target, move.terms(), stateDeadlineNanos, () -> transferringShards.remove(shard))
        .thenAccept(outcome -> {
          targetsInFlight.remove(shard);
          transferringShards.remove(shard);
          if (outcome instanceof HandoffSender.Outcome.Refused(double targetShare)) {
            recordRefusal(target, targetShare);
          }
        });
  }

  private void recordRefusal(Member target, double targetShare) {
    reportedShares.put(target, targetShare);
    scope.schedule(REPORTED_SHARE_TTL, () -> reportedShares.remove(target, targetShare));
    if (refusingTargets.add(target.getIncarnation())) {
      scope.schedule(
          scope.addJitter(REFUSAL_BACKOFF), () -> refusingTargets.remove(target.getIncarnation()));
    }
  }

  CompletableFuture<Void> releaseShard(Shard shard) {
    return sender.releaseShard(shard);
  }

  private Stream<Move> listMovesWithin(Shard shard, Duration duration) {
    return shard.getRecord().getMovesList().stream()
        .filter(move -> clock.getDateSeconds() - move.getDateSeconds() < duration.toSeconds());
  }
}
