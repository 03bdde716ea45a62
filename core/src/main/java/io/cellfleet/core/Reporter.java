package io.cellfleet.core;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.Counters;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.config.NodeConfig;
import io.cellfleet.core.base.lifecycle.IncarnationContext;
import io.cellfleet.core.base.lifecycle.Lifecycle;
import io.cellfleet.core.base.lifecycle.NodeState;
import io.cellfleet.core.base.lifecycle.Registry;
import io.cellfleet.core.cluster.ClusterSubsystem;
import io.cellfleet.core.cluster.membership.Member;
import io.cellfleet.core.cluster.membership.Membership;
import io.cellfleet.core.cluster.membership.PeerClient;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.NodeDescription;
import io.cellfleet.core.proto.PeerRequest;
import io.cellfleet.core.proto.PeerRequest.BodyCase;
import io.cellfleet.core.proto.Route;
import io.cellfleet.core.shard.ShardStateSubsystem;
import io.cellfleet.core.shard.activity.ActivityMonitor;
import io.cellfleet.core.shard.activity.ActivitySubsystem;
import io.cellfleet.core.shard.memory.MemoryBudget;
import io.cellfleet.core.shard.ownership.OwnedShards;
import io.cellfleet.core.shard.ownership.OwnershipSubsystem;
import io.cellfleet.core.shard.ownership.RouteTable;
import io.cellfleet.core.storage.StorageSubsystem;
import io.cellfleet.core.storage.lease.LeaseKeeper;
import io.cellfleet.core.storage.ownership.ShardId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Describes an incarnation, and the fleet as it sees it, for operators and clients. */
final class Reporter {
  /** Any number of dashboards cost the fleet one round of calls in this time. */
  private static final Duration FLEET_REFRESH_INTERVAL = Duration.ofMillis(200);

  private final TaskScope scope;
  private final NodeConfig config;
  private final Counters counters;
  private final Lifecycle lifecycle;
  private final Registry registry;
  private final LeaseKeeper lease;
  private final Membership membership;
  private final PeerClient peers;
  private final OwnedShards shards;
  private final RouteTable routes;
  private final ActivityMonitor activityMonitor;
  private final MemoryBudget memory;
  private CompletableFuture<List<NodeDescription>> fleet = completedFuture(List.of());
  private long fleetRefreshNanos;

  Reporter(
      IncarnationContext context,
      StorageSubsystem storage,
      ClusterSubsystem cluster,
      OwnershipSubsystem ownership,
      ActivitySubsystem activity,
      ShardStateSubsystem shardState) {
    scope = context.scope();
    config = context.config();
    counters = context.counters();
    lifecycle = context.lifecycle();
    registry = context.registry();
    lease = storage.lease;
    membership = cluster.membership;
    peers = cluster.peers;
    shards = ownership.shards;
    routes = ownership.routes;
    activityMonitor = activity.monitor;
    memory = shardState.memory;
    registry.addPeerHandler(
        BodyCase.DESCRIBE_NODE, (_, response) -> response.setDescription(describeNode()));
  }

  NodeReport buildReport() {
    Map<String, Long> gauges = registry.readGauges();
    gauges.putAll(activityMonitor.getGauges());
    return new NodeReport(
        config.nodeId(),
        lifecycle.getReportedState().toString(),
        config.appVersion(),
        lease.getIncarnation(),
        shards.listShards().stream().map(shard -> shard.getId().toString()).toList(),
        shards.sumOverShards(shard -> shard.getCache().getCells().size()),
        memory.getResidentBytes(),
        config.memoryLimitBytes(),
        gauges,
        counters.toMap(),
        activityMonitor.getMethods().listTotals());
  }

  private NodeDescription describeNode() {
    NodeReport report = buildReport();
    NodeDescription.Builder description = describeLease(lease.getPublishedLease());
    registry.setDescriptionFields(description);
    return description
        .setState(report.state())
        .setOwnedShardCount(report.ownedShards().size())
        .setResidentCellCount(report.residentCellCount())
        .setResidentBytes(report.residentBytes())
        .setMemoryLimitBytes(report.memoryLimitBytes())
        .putAllGauges(report.gauges())
        .putAllCounters(report.counters())
        .build();
  }

  /** Returns no node before the join has ended, since the view of the fleet is incomplete. */
  CompletableFuture<List<NodeDescription>> describeFleet() {
    if (!lifecycle.isJoined()) {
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
                .filter(_ -> lifecycle.getReportedState() == NodeState.READY),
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
    // Test isGone() and not isReachable(): a running peer also counts as unreachable after a call
    // that timed out while it waited for the store, and it can still describe itself.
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
