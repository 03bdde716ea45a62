package io.cellfleet.core.shard.recovery;

import com.google.common.collect.Iterables;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.config.NodeConfig;
import io.cellfleet.core.base.lifecycle.IncarnationContext;
import io.cellfleet.core.base.lifecycle.Lifecycle;
import io.cellfleet.core.base.lifecycle.Registry;
import io.cellfleet.core.base.time.StoreClock;
import io.cellfleet.core.cluster.ClusterSubsystem;
import io.cellfleet.core.cluster.membership.Membership;
import io.cellfleet.core.cluster.membership.PeerClient;
import io.cellfleet.core.log.LogSubsystem;
import io.cellfleet.core.proto.PeerRequest.BodyCase;
import io.cellfleet.core.shard.ShardStateSubsystem;
import io.cellfleet.core.shard.activity.ActivitySubsystem;
import io.cellfleet.core.shard.ownership.OwnershipSubsystem;
import io.cellfleet.core.shard.ownership.RouteTable;
import io.cellfleet.core.storage.StorageSubsystem;
import io.cellfleet.core.storage.history.ArchiveRelease;
import io.cellfleet.core.storage.layer.LayerStore;
import io.cellfleet.core.storage.ownership.OwnershipStore;

/**
 * Failover: detects failed incarnations, recovers their logs, and claims shards without an owner.
 */
public final class RecoverySubsystem {
  private static final int MAX_REPORTED_SUSPECTS = 16;

  public final LogRecovery logRecovery;
  public final FailureDetector detector;
  public final ShardClaimer claimer;
  public final OrphanScanner orphans;
  public final ColdStart coldStart;
  public final ShardDirectory shardDirectory;

  public RecoverySubsystem(
      IncarnationContext context,
      StorageSubsystem storage,
      ClusterSubsystem cluster,
      OwnershipSubsystem ownership,
      ActivitySubsystem activity,
      LogSubsystem log,
      ShardStateSubsystem shardState) {
    TaskScope scope = context.scope();
    NodeConfig config = context.config();
    Lifecycle lifecycle = context.lifecycle();
    StoreClock clock = context.clock();
    LayerStore layers = storage.layers;
    OwnershipStore ownershipRecords = storage.ownershipRecords;
    Membership membership = cluster.membership;
    PeerClient peers = cluster.peers;
    RouteTable routes = ownership.routes;
    logRecovery =
        new LogRecovery(
            scope,
            context.incarnation(),
            log.sealedLogs,
            storage.leases,
            layers,
            peers,
            log.client,
            context.counters());

    detector =
        new FailureDetector(
            scope, clock, storage.bucket, storage.lease, cluster, logRecovery, lifecycle);
    var prefetcher =
        new ClaimPrefetcher(
            scope,
            config,
            new ClaimPreparer(ownershipRecords, membership, storage.lease),
            layers,
            shardState.keyIndex,
            routes,
            membership,
            lifecycle::isReady);
    cluster.observer.addSuspicionListener(prefetcher::prefetchRecords);
    logRecovery.setResultListener(prefetcher::prefetchResult);
    claimer =
        new ShardClaimer(
            shardState.transfers,
            prefetcher,
            ownershipRecords,
            layers,
            ownership.shards,
            routes,
            storage.lease,
            membership,
            lifecycle::isReady,
            cluster.statuses,
            activity.moves);
    orphans =
        new OrphanScanner(
            scope, routes, membership, ownership.shards, claimer, detector, cluster.statuses);
    shardDirectory = new ShardDirectory(scope, ownershipRecords, routes, cluster.discovery, peers);
    coldStart = new ColdStart(scope, membership, cluster.statuses, routes, shardState.loader);
    var heartbeats =
        new HeartbeatMonitor(
            scope,
            membership,
            cluster.massStart,
            cluster.observer,
            logRecovery,
            context.counters());
    var lateObjectSweeper = new LateObjectSweeper(scope, clock, storage.bucket, storage.leases);
    var incarnationSweeper =
        new IncarnationSweeper(
            storage.bucket,
            storage.leases,
            layers,
            ownershipRecords,
            membership,
            routes,
            new ArchiveRelease(scope, storage.bucket));

    lifecycle.runAfterJoin(orphans::startTimers);
    lifecycle.runAfterJoin(heartbeats::startTimers);
    lifecycle.runAfterJoin(() -> lateObjectSweeper.startTimers(membership));
    lifecycle.runAfterJoin(() -> incarnationSweeper.startTimers(scope));
    lifecycle.addServingCondition(() -> !coldStart.isInProgress());
    lifecycle.addDrainedCondition(() -> !claimer.isClaiming());
    lifecycle.addRetirementCondition(() -> !logRecovery.isRunning());

    Registry registry = context.registry();

    registry.addPeerHandler(
        BodyCase.PENDING_RECOVERY,
        (request, response) -> {
          prefetcher.prefetchResult(request.getPendingRecovery());
          response.setConfirmed(true);
        });
    registry.addAsyncPeerHandler(
        BodyCase.LIST_SHARDS,
        (_, response, _) -> shardDirectory.listShards().thenApply(response::setShards));
    registry.addStatusFields(status ->
        status
            .setRestoring(coldStart.isRestoring())
            .addAllSuspects(Iterables.limit(detector.listSuspects(), MAX_REPORTED_SUSPECTS)));
    registry.addGauge("suspected_peers", () -> detector.listSuspects().size());
  }
}
