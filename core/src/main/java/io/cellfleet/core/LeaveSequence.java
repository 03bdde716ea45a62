package io.cellfleet.core;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.cell.execution.AdmissionControl;
import io.cellfleet.core.cell.routing.Router;
import io.cellfleet.core.cluster.membership.PeerClient;
import io.cellfleet.core.cluster.membership.StatusExchange;
import io.cellfleet.core.log.LogHost;
import io.cellfleet.core.operations.placement.Drainer;
import io.cellfleet.core.proto.LeaseState;
import io.cellfleet.core.shard.ownership.OwnedShards;
import io.cellfleet.core.shard.recovery.LogRecovery;
import io.cellfleet.core.storage.bucket.DeletionQueue;
import io.cellfleet.core.storage.lease.LeaseKeeper;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The steps by which an incarnation drains its shards and retires its lease. */
final class LeaveSequence {
  private static final Logger logger = LoggerFactory.getLogger(LeaveSequence.class);

  private static final Duration ROLE_IDLE_PERIOD = Duration.ofMillis(250);
  private static final Duration ROLE_HANDOVER_TIMEOUT = Duration.ofSeconds(2);

  private final TaskScope scope;
  private final IncarnationState state;
  private final DeletionQueue deletions;
  private final LeaseKeeper lease;
  private final PeerClient peers;
  private final StatusExchange statuses;
  private final OwnedShards shards;
  private final LogHost logHost;
  private final LogRecovery recovery;
  private final AdmissionControl admission;
  private final Router router;
  private final Drainer drainer;
  private final Consumer<String> endIncarnation;

  LeaveSequence(
      TaskScope scope,
      IncarnationState state,
      DeletionQueue deletions,
      LeaseKeeper lease,
      PeerClient peers,
      StatusExchange statuses,
      OwnedShards shards,
      LogHost logHost,
      LogRecovery recovery,
      AdmissionControl admission,
      Router router,
      Drainer drainer,
      Consumer<String> endIncarnation) {
    this.scope = scope;
    this.state = state;
    this.deletions = deletions;
    this.lease = lease;
    this.peers = peers;
    this.statuses = statuses;
    this.shards = shards;
    this.logHost = logHost;
    this.recovery = recovery;
    this.admission = admission;
    this.router = router;
    this.drainer = drainer;
    this.endIncarnation = endIncarnation;
  }

  CompletableFuture<Void> drainShards() {
    if (!state.isDraining()) {
      logger.info("Draining {} shards", shards.getShardCount());
      state.markDraining();
      statuses.announceChange();
      scope.runGuarded(drainer::startMoves);
    }
    return scope
        .waitUntil(() -> state.getState() == NodeState.DRAINED)
        .thenRun(drainer::markDrained);
  }

  /**
   * Drains, lets the requests in progress finish, and retires the lease, which needs no recovery
   * then.
   */
  void retireLease() {
    if (state.isRetiring()) {
      return;
    }
    state.markRetiring();
    scope.spawn(
        drainShards()
            .thenRun(deletions::sendBatch)
            .thenCompose(
                _ -> CompletableFuture.allOf(statuses.exchangeWithAll(), awaitRoleHandover()))
            .thenCompose(_ -> scope.waitUntil(this::isIdle))
            .thenCompose(_ -> {
              shards.close();
              return lease.updateLeaseNow(draft ->
                  logHost.closeLogs(draft.setState(LeaseState.RETIRED).clearRollUps().clearLogs()));
            })
            .thenCompose(_ -> peers.announceEndedLease(lease.getPublishedLease()))
            .thenRun(() -> endIncarnation.accept("it has retired")));
  }

  /**
   * Peers stop using this node once they know that it drains. Any that have not yet fall back by
   * themselves.
   */
  private CompletableFuture<Void> awaitRoleHandover() {
    long startNanos = scope.readNanos();
    return scope.waitUntil(() ->
        logHost.isIdleFor(ROLE_IDLE_PERIOD) || scope.hasElapsed(startNanos, ROLE_HANDOVER_TIMEOUT));
  }

  private boolean isIdle() {
    return state.isJoined()
        && state.getState() == NodeState.DRAINED
        && router.getPendingRequestCount() == 0
        && admission.getInvocationCount() == 0
        && !recovery.isRunning();
  }
}
