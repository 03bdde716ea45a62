package io.cellfleet.core;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.lifecycle.IncarnationContext;
import io.cellfleet.core.base.lifecycle.Lifecycle;
import io.cellfleet.core.cluster.ClusterSubsystem;
import io.cellfleet.core.cluster.membership.PeerClient;
import io.cellfleet.core.cluster.membership.StatusExchange;
import io.cellfleet.core.log.LogHost;
import io.cellfleet.core.log.LogSubsystem;
import io.cellfleet.core.operations.placement.Drainer;
import io.cellfleet.core.operations.placement.PlacementSubsystem;
import io.cellfleet.core.proto.LeaseState;
import io.cellfleet.core.shard.ownership.OwnedShards;
import io.cellfleet.core.shard.ownership.OwnershipSubsystem;
import io.cellfleet.core.storage.StorageSubsystem;
import io.cellfleet.core.storage.bucket.DeletionQueue;
import io.cellfleet.core.storage.lease.LeaseKeeper;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The steps by which an incarnation drains its shards and retires its lease. */
final class LeaveSequence {
  private static final Logger logger = LoggerFactory.getLogger(LeaveSequence.class);

  private static final Duration ROLE_IDLE_PERIOD = Duration.ofMillis(250);
  private static final Duration ROLE_HANDOVER_TIMEOUT = Duration.ofSeconds(2);

  private final TaskScope scope;
  private final Lifecycle lifecycle;
  private final DeletionQueue deletions;
  private final LeaseKeeper lease;
  private final PeerClient peers;
  private final StatusExchange statuses;
  private final OwnedShards shards;
  private final LogHost logHost;
  private final Drainer drainer;

  LeaveSequence(
      IncarnationContext context,
      StorageSubsystem storage,
      ClusterSubsystem cluster,
      OwnershipSubsystem ownership,
      LogSubsystem log,
      PlacementSubsystem placement) {
    scope = context.scope();
    lifecycle = context.lifecycle();
    deletions = storage.deletions;
    lease = storage.lease;
    peers = cluster.peers;
    statuses = cluster.statuses;
    shards = ownership.shards;
    logHost = log.host;
    drainer = placement.drainer;
  }

  CompletableFuture<Void> drainShards() {
    if (!lifecycle.isDraining()) {
      logger.info("Draining {} shards", shards.getShardCount());
      lifecycle.beginDrain();
      statuses.announceChange();
      scope.runGuarded(drainer::startMoves);
    }
    return scope.waitUntil(lifecycle::isDrained).thenRun(drainer::markDrained);
  }

  /**
   * Drains, lets the requests in progress finish, and retires the lease, which needs no recovery
   * then.
   */
  void retireLease() {
    if (lifecycle.isRetiring()) {
      return;
    }
    CompletableFuture<Void> drained = drainShards();
    lifecycle.beginRetirement();
    scope.spawn(
        drained
            .thenRun(deletions::sendBatch)
            .thenCompose(
                _ -> CompletableFuture.allOf(statuses.exchangeWithAll(), awaitRoleHandover()))
            .thenCompose(_ -> scope.waitUntil(lifecycle::canRetireLease))
            .thenCompose(_ -> {
              shards.close();
              return lease.updateLeaseNow(draft ->
                  logHost.closeLogs(draft.setState(LeaseState.RETIRED).clearRollUps().clearLogs()));
            })
            .thenCompose(_ -> peers.announceEndedLease(lease.getPublishedLease()))
            .thenRun(() -> lifecycle.endIncarnation("it has retired")));
  }

  /**
   * Completes once no client has used this node's logs for {@code ROLE_IDLE_PERIOD}, or after
   * {@code ROLE_HANDOVER_TIMEOUT}. Peers choose another writer when they learn of the drain, and
   * any that have not fail over to their standby log.
   */
  private CompletableFuture<Void> awaitRoleHandover() {
    long startNanos = scope.readNanos();
    return scope.waitUntil(() ->
        logHost.isIdleFor(ROLE_IDLE_PERIOD) || scope.hasElapsed(startNanos, ROLE_HANDOVER_TIMEOUT));
  }
}
