package io.cellfleet.core;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.async.Counters;
import io.cellfleet.core.async.Futures;
import io.cellfleet.core.async.TaskScope;
import io.cellfleet.core.config.NodeConfig;
import io.cellfleet.core.membership.Member;
import io.cellfleet.core.ownership.OwnedShards;
import io.cellfleet.core.ownership.Shard;
import io.cellfleet.core.ownership.ShardId;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.NodeDescription;
import io.cellfleet.core.proto.PeerRequest;
import io.cellfleet.core.proto.Route;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Describes an incarnation, and the fleet as it sees it, for operators and clients. */
final class Reporter {
  /** Any number of dashboards cost the fleet one round of calls in this time. */
  private static final Duration FLEET_REFRESH_INTERVAL = Duration.ofMillis(500);

  private final TaskScope scope;
  private final NodeConfig config;
  private final Components components;
  private final Counters counters;
  private final Supplier<NodeState> state;
  private CompletableFuture<List<NodeDescription>> fleet = completedFuture(List.of());
  private long fleetRefreshNanos;

  Reporter(
      TaskScope scope,
      NodeConfig config,
      Components components,
      Counters counters,
      Supplier<NodeState> state) {
    this.scope = scope;
    this.config = config;
    this.components = components;
    this.counters = counters;
    this.state = state;
  }

  NodeReport buildReport() {
    OwnedShards shards = components.shards;
    Map<String, Long> gauges = new TreeMap<>(components.activity.getGauges());
    gauges.put("peers", (long) components.membership.getMembers().size());
    gauges.put("suspected_peers", (long) components.detector.listSuspects().size());
    gauges.put("failed_recoveries", (long) components.recoveryFailures.listOwnFailures().size());
    gauges.put("damaged_shards", shards.sumOverShards(shard -> shard.isDamaged() ? 1 : 0));
    gauges.put(
        "lease_age_milliseconds",
        state.get() == NodeState.STARTING ? 0 : components.lease.getAge().toMillis());
    gauges.put("pending_requests", (long) components.router.getPendingRequestCount());
    gauges.put("pending_loads", (long) components.loader.getPendingLoadCount());
    gauges.put("uncommitted_bytes", components.commitLog.getPendingBytes());
    gauges.put("commit_lag_milliseconds", components.commitLog.getCommitLag().toMillis());
    gauges.put("uncheckpointed_bytes", shards.sumOverShards(Shard::getUncheckpointedBytes));
    gauges.put("working_set_bytes", components.evictor.getWorkingSetBytes());
    return new NodeReport(
        config.nodeId(),
        state.get().toString(),
        config.appVersion(),
        components.address.incarnation(),
        shards.listShards().stream().map(shard -> shard.getId().toString()).toList(),
        shards.sumOverShards(shard -> shard.getCache().getCells().size()),
        components.memory.getResidentBytes(),
        config.memoryLimitBytes(),
        gauges,
        counters.toMap(),
        components.activity.getMethods().listTotals());
  }

  NodeDescription describeNode() {
    NodeReport report = buildReport();
    return describeLease(components.initialLease)
        .setState(report.state())
        .setOwnedShardCount(report.ownedShards().size())
        .setResidentCellCount(report.residentCellCount())
        .setResidentBytes(report.residentBytes())
        .setMemoryLimitBytes(report.memoryLimitBytes())
        .putAllGauges(report.gauges())
        .putAllCounters(report.counters())
        .addAllRecentFailures(components.failures.listRecentFailures())
        .addAllHotCells(components.activity.getHotCells())
        .addAllRecentMoves(components.moves.listRecentMoves())
        .build();
  }

  CompletableFuture<List<NodeDescription>> describeFleet() {
    if (fleet.isDone()
        && scope.hasElapsed(
            fleetRefreshNanos, components.membership.scaleInterval(FLEET_REFRESH_INTERVAL))) {
      fleetRefreshNanos = scope.readNanos();
      fleet =
          Futures.mapAll(components.membership.getMembers(), this::describePeer)
              .thenApply(
                  peers -> Stream.concat(Stream.of(describeNode()), peers.stream()).toList());
    }
    return fleet;
  }

  /** Omits the nodes that are not ready, so that clients leave a draining one before it stops. */
  List<OwnerRoutes> listRoutes() {
    Map<String, List<String>> shardsByOwner =
        components.routes.getRoutes().stream()
            .collect(
                Collectors.groupingBy(
                    Route::getOwner,
                    Collectors.mapping(
                        route -> ShardId.of(route).toString(), Collectors.toList())));
    return Stream.concat(
            Stream.of(components.lease.getPublishedLease())
                .filter(_ -> state.get() == NodeState.READY),
            components.membership.listMembers(Member::isAcceptingShards).stream()
                .map(Member::getLease))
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
    return peer.isReachable()
        ? components
            .peers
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
        .setStartDateSeconds(lease.getStartDateSeconds());
  }
}
