package io.cellfleet.core;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.config.NodeConfig;
import io.cellfleet.core.base.time.ExpiryHorizon;
import io.cellfleet.core.base.time.StoreClock;
import io.cellfleet.core.cluster.health.RejoinCheck;
import io.cellfleet.core.cluster.membership.FleetDiscovery;
import io.cellfleet.core.cluster.membership.Member;
import io.cellfleet.core.cluster.membership.Membership;
import io.cellfleet.core.cluster.membership.PeerClient;
import io.cellfleet.core.cluster.membership.StatusExchange;
import io.cellfleet.core.log.LogSelector;
import io.cellfleet.core.proto.PeerRequest;
import io.cellfleet.core.shard.ownership.RouteTable;
import io.cellfleet.core.shard.recovery.ColdStart;
import io.cellfleet.core.shard.recovery.FailureDetector;
import io.cellfleet.core.shard.recovery.LateObjectSweeper;
import io.cellfleet.core.shard.recovery.ShardClaimer;
import io.cellfleet.core.spi.Heap;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.lease.LeaseKeeper;
import io.cellfleet.core.storage.lease.LeaseStore;
import java.util.Comparator;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The steps by which an incarnation joins the fleet. */
final class JoinSequence {
  private static final Logger logger = LoggerFactory.getLogger(JoinSequence.class);

  private final TaskScope scope;
  private final NodeConfig config;
  private final FleetIdentity identity;
  private final IncarnationState state;
  private final LeaseStore leases;
  private final LeaseKeeper lease;
  private final Membership membership;
  private final FleetDiscovery discovery;
  private final RouteTable routes;
  private final StatusExchange statuses;
  private final LogSelector logSelector;
  private final RejoinCheck rejoinCheck;
  private final FailureDetector detector;
  private final ShardClaimer claimer;
  private final ColdStart coldStart;
  private final PeerClient peers;
  private final ExpiryHorizon horizon;
  private final StoreClock clock;
  private final Bucket bucket;
  private final Heap heap;
  private final Runnable startTimers;

  JoinSequence(
      TaskScope scope,
      NodeConfig config,
      FleetIdentity identity,
      IncarnationState state,
      LeaseStore leases,
      LeaseKeeper lease,
      Membership membership,
      FleetDiscovery discovery,
      RouteTable routes,
      StatusExchange statuses,
      LogSelector logSelector,
      RejoinCheck rejoinCheck,
      FailureDetector detector,
      ShardClaimer claimer,
      ColdStart coldStart,
      PeerClient peers,
      ExpiryHorizon horizon,
      StoreClock clock,
      Bucket bucket,
      Heap heap,
      Runnable startTimers) {
    this.scope = scope;
    this.config = config;
    this.identity = identity;
    this.state = state;
    this.leases = leases;
    this.lease = lease;
    this.membership = membership;
    this.discovery = discovery;
    this.routes = routes;
    this.statuses = statuses;
    this.logSelector = logSelector;
    this.rejoinCheck = rejoinCheck;
    this.detector = detector;
    this.claimer = claimer;
    this.coldStart = coldStart;
    this.peers = peers;
    this.horizon = horizon;
    this.clock = clock;
    this.bucket = bucket;
    this.heap = heap;
    this.startTimers = startTimers;
  }

  /** Completes when the node serves. {@code predecessor} is this process's previous incarnation. */
  CompletableFuture<Void> startServing(Optional<String> predecessor) {
    return joinFleet(/* rejoining= */ predecessor.isPresent())
        .thenRun(() -> predecessor.ifPresent(this::fencePredecessor))
        .thenCompose(_ -> coldStart.restoreShards(state::isDraining));
  }

  /**
   * Acquires the lease and learns the fleet. Each node writes its marker before it lists the
   * others, so of two nodes that start together at least one finds the other.
   */
  private CompletableFuture<Void> joinFleet(boolean rejoining) {
    return lease
        .acquireLease()
        .thenCompose(_ -> leases.listIncarnations(Priority.OWNERSHIP))
        .thenCompose(discovery::discoverIncarnations)
        .thenCompose(_ -> statuses.startExchanging())
        .thenCompose(
            _ -> rejoining ? rejoinCheck.awaitReachability(state::isDraining) : prepareHeap())
        .thenCompose(
            _ -> routes.getUnownedShare() > 0 ? claimer.discoverShards() : completedFuture(null))
        .thenCompose(_ -> logSelector.startSelecting())
        .thenCompose(_ -> scope.waitUntil(lease::isLive))
        .thenRun(() -> {
          logger.info(
              "Joined as incarnation {} with {} peers",
              lease.getIncarnation(),
              membership.getMembers().size());
          membership
              .getMembers()
              .forEach(member -> clock.confirmJump(member.getStatus().getCellDateSeconds()));
          identity.generateIfAbsent(
              lease.getPublishedLease().getStartDateSeconds(), lease.getIncarnation());
          requestExpirySamples();
          state.markJoined();
          startTimers.run();
          statuses.announceChange();
        });
  }

  private void requestExpirySamples() {
    membership.listMembers(member -> member.isReachable() && !member.isJoining()).stream()
        .min(Comparator.comparingLong(member -> member.getLease().getStartDateSeconds()))
        .ifPresent(oldest ->
            scope.spawn(
                peers
                    .sendControl(oldest, PeerRequest.newBuilder().setExpirySamples(true))
                    .thenAccept(response -> horizon.importSamples(response.getExpirySamples()))));
  }

  /**
   * In a deploy, this node is about to receive all cells of one of its peers. The preparation ends
   * early if this node stops, in a cold start, or if no peer is left that could take cells
   * meanwhile.
   */
  private CompletableFuture<Void> prepareHeap() {
    double meanResidentBytes =
        membership.getMembers().stream()
            .mapToLong(member -> member.getStatus().getResidentBytes())
            .filter(bytes -> bytes > 0)
            .average()
            .orElse(0);
    long stateBytes = Math.min((long) meanResidentBytes, config.memoryLimitBytes());
    var ended = new CompletableFuture<Void>();
    scope.spawn(
        scope
            .bind(() -> heap.prepareForState(stateBytes, ended))
            .thenRun(() -> ended.complete(null)));
    scope.spawn(
        scope
            .waitUntil(() ->
                ended.isDone()
                    || state.isDraining()
                    || coldStart.hasRestoringPeer()
                    || membership.getMembers().stream().noneMatch(Member::isAcceptingShards))
            .thenRun(() -> ended.complete(null)));
    return ended;
  }

  private void fencePredecessor(String predecessor) {
    detector.fencePredecessor(predecessor);
    // After a long pause, the predecessor may have written once its sweeps had ended.
    scope.spawn(LateObjectSweeper.requestSweeps(bucket, predecessor));
  }
}
