package io.cellfleet.core;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.Counters;
import io.cellfleet.core.base.async.EventLoopMonitor;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.config.NodeConfig;
import io.cellfleet.core.cell.routing.Router;
import io.cellfleet.core.cluster.membership.Member;
import io.cellfleet.core.cluster.membership.Membership;
import io.cellfleet.core.cluster.membership.PeerClient;
import io.cellfleet.core.log.CommitLog;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.NodeDescription;
import io.cellfleet.core.proto.PeerRequest;
import io.cellfleet.core.proto.Route;
import io.cellfleet.core.shard.activity.ActivityMonitor;
import io.cellfleet.core.shard.activity.MoveHistory;
import io.cellfleet.core.shard.activity.ProcessHistory;
import io.cellfleet.core.shard.memory.CellEvictor;
import io.cellfleet.core.shard.memory.CellLoader;
import io.cellfleet.core.shard.memory.MemoryBudget;
import io.cellfleet.core.shard.ownership.OwnedShards;
import io.cellfleet.core.shard.ownership.RouteTable;
import io.cellfleet.core.shard.ownership.Shard;
import io.cellfleet.core.shard.recovery.FailureDetector;
import io.cellfleet.core.shard.recovery.RecoveryFailures;
import io.cellfleet.core.storage.lease.LeaseKeeper;
import io.cellfleet.core.storage.ownership.ShardId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Describes an incarnation, and the fleet as it sees it, for operators and clients. */
final class Reporter {
  /** Any number of dashboards cost the fleet one round of calls in this time. */
  private static final Duration FLEET_REFRESH_INTERVAL = Duration.ofMillis(500);

  private final TaskScope scope;
  private final NodeConfig config;
  private final Counters counters;
  private final IncarnationState state;
  private final OwnedShards shards;
  private final LeaseKeeper lease;
  private final Membership membership;
  private final PeerClient peers;
  private final RouteTable routes;
  private final MoveHistory moves;
  private final ProcessHistory history;
  private final ActivityMonitor activity;
  private final EventLoopMonitor eventLoop;
  private final CommitLog commitLog;
  private final MemoryBudget memory;
  private final CellEvictor evictor;
  private final CellLoader loader;
  private final RecoveryFailures recoveryFailures;
  private final FailureDetector detector;
  private final Router router;
  private CompletableFuture<List<NodeDescription>> fleet = completedFuture(List.of());
  private long fleetRefreshNanos;

  Reporter(
      TaskScope scope,
      NodeConfig config,
      Counters counters,
      IncarnationState state,
      OwnedShards shards,
      LeaseKeeper lease,
      Membership membership,
      PeerClient peers,
      RouteTable routes,
      MoveHistory moves,
      ProcessHistory history,
      ActivityMonitor activity,
      EventLoopMonitor eventLoop,
      CommitLog commitLog,
      MemoryBudget memory,
      CellEvictor evictor,
      CellLoader loader,
      RecoveryFailures recoveryFailures,
      FailureDetector detector,
      Router router) {
    this.scope = scope;
    this.config = config;
    this.counters = counters;
    this.state = state;
    this.shards = shards;
    this.lease = lease;
    this.membership = membership;
    this.peers = peers;
    this.routes = routes;
    this.moves = moves;
    this.history = history;
    this.activity = activity;
    this.eventLoop = eventLoop;
    this.commitLog = commitLog;
    this.memory = memory;
    this.evictor = evictor;
    this.loader = loader;
    this.recoveryFailures = recoveryFailures;
    this.detector = detector;
    this.router = router;
  }

  NodeReport buildReport() {
    Map<String, Long> gauges = new TreeMap<>(activity.getGauges());
    gauges.put("peers", (long) membership.getMembers().size());
    gauges.put("suspected_peers", (long) detector.listSuspects().size());
    gauges.put("failed_recoveries", (long) recoveryFailures.listOwnFailures().size());
    gauges.put("damaged_shards", shards.sumOverShards(shard -> shard.isDamaged() ? 1 : 0));
    gauges.put(
        "lease_age_milliseconds",
        state.getReportedState() == NodeState.STARTING ? 0 : lease.getAge().toMillis());
    gauges.put("pending_requests", (long) router.getPendingRequestCount());
    gauges.put("pending_request_age_milliseconds", router.getOldestRequestAge().toMillis());
    gauges.put("pending_loads", (long) loader.getPendingLoadCount());
    gauges.put("uncommitted_bytes", commitLog.getPendingBytes());
    gauges.put("commit_lag_milliseconds", commitLog.getCommitLag().toMillis());
    gauges.put("uncheckpointed_bytes", shards.sumOverShards(Shard::getUncheckpointedBytes));
    gauges.put("working_set_bytes", evictor.getWorkingSetBytes());
    return new NodeReport(
        config.nodeId(),
        state.getReportedState().toString(),
        config.appVersion(),
        lease.getIncarnation(),
        shards.listShards().stream().map(shard -> shard.getId().toString()).toList(),
        shards.sumOverShards(shard -> shard.getCache().getCells().size()),
        memory.getResidentBytes(),
        config.memoryLimitBytes(),
        gauges,
        counters.toMap(),
        activity.getMethods().listTotals());
  }

  NodeDescription describeNode() {
    NodeReport report = buildReport();
    return describeLease(lease.getPublishedLease())
        .setState(report.state())
        .setResumedFromPause(eventLoop.hasResumedWithin(LeaseKeeper.OVERDUE_AGE))
        .setOwnedShardCount(report.ownedShards().size())
        .setResidentCellCount(report.residentCellCount())
        .setResidentBytes(report.residentBytes())
        .setMemoryLimitBytes(report.memoryLimitBytes())
        .putAllGauges(report.gauges())
        .putAllCounters(report.counters())
        .setVersionStartDateSeconds(history.startDates().getVersionDateSeconds())
        .addAllRecentFailures(history.failures().listRecentFailures())
        .addAllHotCells(activity.getHotCells())
        .addAllRecentMoves(moves.listRecentMoves())
        .build();
  }

  /** Returns no node before the join has ended, since the view of the fleet is incomplete. */
  CompletableFuture<List<NodeDescription>> describeFleet() {
    if (!state.isJoined()) {
      return completedFuture(List.of());
    }
    if (fleet.isDone()
        && scope.hasElapsed(fleetRefreshNanos, membership.scaleInterval(FLEET_REFRESH_INTERVAL))) {
      fleetRefreshNanos = scope.readNanos();
      fleet =
          Futures.mapAll(membership.getMembers(), this::describePeer)
              .thenApply(
                  peers -> Stream.concat(Stream.of(describeNode()), peers.stream()).toList());
    }
    return fleet;
  }

  /** Omits the nodes that are not ready, so that clients leave a draining one before it stops. */
  List<OwnerRoutes> listRoutes() {
    Map<String, List<String>> shardsByOwner =
        routes.getRoutes().stream()
            .collect(
                Collectors.groupingBy(
                    Route::getOwner,
                    Collectors.mapping(
                        route -> ShardId.of(route).toString(), Collectors.toList())));
    return Stream.concat(
            Stream.of(lease.getPublishedLease())
                .filter(_ -> state.getReportedState() == NodeState.READY),
            membership.listMembers(Member::isAcceptingShards).stream().map(Member::getLease))
        .filter(lease -> !lease.getCellUrl().isEmpty())
        .map(lease ->
            new OwnerRoutes(
                lease.getNodeId(),
                lease.getCellUrl(),
                shardsByOwner.getOrDefault(lease.getIncarnation(), List.of())))
        .toList();
  }

  private CompletableFuture<NodeDescription> describePeer(Member peer) {
    NodeDescription unreachable = describeLease(peer.getLease()).setState("unreachable").build();
    // A peer also counts as unreachable after a call that it could not answer without the store.
    return !peer.isGone()
        ? peers
            .sendControl(peer, PeerRequest.newBuilder().setDescribeNode(true))
            .thenApply(
                response -> response.hasDescription() ? response.getDescription() : unreachable)
        : completedFuture(unreachable);
  }

  private static NodeDescription.Builder describeLease(Lease lease) {
    return NodeDescription.newBuilder()
        .setNodeId(lease.getNodeId())
        .setIncarnation(lease.getIncarnation())
        .setAppVersion(lease.getAppVersion())
        .setZone(lease.getZone())
        .setCellUrl(lease.getCellUrl())
        .setStartDateSeconds(lease.getStartDateSeconds());
  }
}
