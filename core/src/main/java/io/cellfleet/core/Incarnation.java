package io.cellfleet.core;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import io.cellfleet.core.async.Counters;
import io.cellfleet.core.async.TaskScope;
import io.cellfleet.core.bucket.Priority;
import io.cellfleet.core.config.NodeConfig;
import io.cellfleet.core.proto.LeaseState;
import io.cellfleet.core.proto.NodeStatus;
import io.cellfleet.core.spi.NodeEnvironment;
import io.cellfleet.core.time.StoreClock;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One lease's lifetime: joining the fleet, serving, draining and retiring.
 *
 * <p>Invariant: nothing that an incarnation held in memory is used after it has ended.
 */
final class Incarnation implements Components.Lifecycle {
  private static final Logger logger = LoggerFactory.getLogger(Incarnation.class);

  private static final Duration ROLE_IDLE_PERIOD = Duration.ofMillis(250);
  private static final Duration ROLE_HANDOVER_TIMEOUT = Duration.ofSeconds(2);

  private static final int MAX_REPORTED_SUSPECTS = 16;

  final Components components;
  final Reporter reporter;
  final PeerRequestDispatcher dispatcher;
  private final NodeConfig config;
  private final TaskScope scope;
  private final FleetIdentity identity;
  private final Runnable endHandler;
  private boolean joined;
  private boolean draining;
  private boolean retiring;
  private boolean ended;

  /**
   * Creates an incarnation that calls {@code endHandler} once, when it is fenced or has retired.
   */
  Incarnation(
      NodeConfig config,
      NodeEnvironment environment,
      StoreClock clock,
      Counters counters,
      FleetIdentity identity,
      Runnable endHandler) {
    this.config = config;
    this.identity = identity;
    this.endHandler = endHandler;
    this.scope =
        new TaskScope(
            environment,
            failure -> {
              environment.invariantViolationHandler().accept(failure);
              endIncarnation("of an unexpected " + failure);
            });
    this.components = new Components(config, environment, scope, clock, counters, this);
    components.membership.addStatusListener(status -> identity.adoptIfSmaller(status.getFleetId()));
    this.reporter = new Reporter(scope, config, components, counters, this::getReportedState);
    this.dispatcher = new PeerRequestDispatcher(scope, components, reporter);
  }

  /**
   * A retiring incarnation forwards until it is drained, and then lets its pending requests run
   * out.
   */
  boolean isAcceptingRequests() {
    return joined
        && !components.coldStart.isInProgress()
        && !(retiring && getState() == NodeState.DRAINED);
  }

  TaskScope getScope() {
    return scope;
  }

  /**
   * Acquires the lease and learns the fleet. Each node writes its marker before it lists the
   * others, so of two nodes that start together at least one finds the other.
   */
  CompletableFuture<Void> joinFleet(boolean rejoining) {
    return components
        .lease
        .acquireLease()
        .thenCompose(_ -> components.leases.listIncarnations(Priority.OWNERSHIP))
        .thenCompose(components.discovery::discoverIncarnations)
        .thenCompose(_ -> components.statuses.exchangeWithAll())
        .thenCompose(_ ->
            rejoining
                ? components.rejoinCheck.awaitReachability(() -> draining)
                : completedFuture(null))
        .thenCompose(_ ->
            components.routes.getOwners().contains("")
                ? components.claimer.discoverShards()
                : completedFuture(null))
        .thenCompose(_ ->
            CompletableFuture.allOf(
                components.logSelector.startSelecting(),
                config.witnessReads()
                    ? components.witnessSelector.startSelecting()
                    : completedFuture(null)))
        .thenCompose(_ -> scope.waitUntil(components.lease::isLive))
        .thenRun(() -> {
          logger.info(
              "Joined as incarnation {} with {} peers",
              components.address.incarnation(),
              components.membership.getMembers().size());
          components
              .membership
              .getMembers()
              .forEach(
                  member -> components.clock.confirmJump(member.getStatus().getCellDateSeconds()));
          identity.generateIfAbsent(
              components.initialLease.getStartDateSeconds(), components.address.incarnation());
          joined = true;
          components.startBackgroundWork();
          components.statuses.announceChange();
        });
  }

  /**
   * Returns the state for load balancers and operators. To its peers, a restoring node is ready.
   */
  NodeState getReportedState() {
    NodeState state = getState();
    return components.coldStart.isInProgress() && state == NodeState.READY
        ? NodeState.STARTING
        : state;
  }

  CompletableFuture<Void> restoreAfterColdStart() {
    return components.coldStart.restoreShards(() -> draining);
  }

  CompletableFuture<Void> drainShards() {
    if (!draining) {
      logger.info("Draining {} shards", components.shards.getShardCount());
      draining = true;
      components.statuses.announceChange();
      scope.runGuarded(components.drainer::startMoves);
    }
    return scope
        .waitUntil(() -> getState() == NodeState.DRAINED)
        .thenRun(components.drainer::markDrained);
  }

  /**
   * Drains, lets the requests in progress finish, and retires the lease, which needs no recovery
   * then.
   */
  void retireLease() {
    if (retiring) {
      return;
    }
    retiring = true;
    scope.spawn(
        drainShards()
            .thenRun(components.deletions::sendBatch)
            .thenCompose(_ ->
                CompletableFuture.allOf(components.statuses.exchangeWithAll(), awaitRoleHandover()))
            .thenCompose(_ -> scope.waitUntil(this::isIdle))
            .thenCompose(_ -> {
              components.shards.close();
              return components.lease.updateLeaseNow(draft ->
                  components.logHost.closeLogs(
                      draft.setState(LeaseState.RETIRED).clearRollUps().clearLogs()));
            })
            .thenCompose(
                _ -> components.peers.announceEndedLease(components.lease.getPublishedLease()))
            .thenRun(() -> endIncarnation("it has retired")));
  }

  /**
   * Peers stop using this node once they know that it drains. Any that have not yet fall back by
   * themselves.
   */
  private CompletableFuture<Void> awaitRoleHandover() {
    long startNanos = scope.readNanos();
    return scope.waitUntil(() ->
        (components.logHost.isIdleFor(ROLE_IDLE_PERIOD)
                && components.witnessService.isIdleFor(ROLE_IDLE_PERIOD))
            || scope.hasElapsed(startNanos, ROLE_HANDOVER_TIMEOUT));
  }

  private boolean isIdle() {
    return joined
        && getState() == NodeState.DRAINED
        && components.router.getPendingRequestCount() == 0
        && components.admission.getInvocationCount() == 0
        && !components.recovery.isRunning();
  }

  @Override
  public NodeState getState() {
    if (draining) {
      return components.shards.getShardCount() == 0
              && !components.receiver.hasReservations()
              && !components.claimer.isClaiming()
          ? NodeState.DRAINED
          : NodeState.DRAINING;
    } else if (!joined) {
      return NodeState.STARTING;
    } else if (!components.lease.isLive()) {
      return NodeState.LEASE_LAPSED;
    }
    return components.isolation.isIsolated() ? NodeState.ISOLATED : NodeState.READY;
  }

  @Override
  public NodeStatus.Builder buildStatus() {
    NodeState state = getState();
    NodeStatus.Builder status =
        NodeStatus.newBuilder()
            .setAcceptingShards(state == NodeState.READY)
            .setDraining(draining)
            .setFleetId(identity.getId())
            .setCellDateSeconds(components.clock.getEarliestSeconds())
            .setRestoring(components.coldStart.isRestoring())
            .addAllSuspects(
                Iterables.limit(components.detector.listSuspects(), MAX_REPORTED_SUSPECTS))
            .setIsolationDateSeconds(components.isolation.getIsolationDateSeconds())
            .setLogBytesPerSecond(components.logSelector.getBytesPerSecond())
            .addAllRecoveryFailures(components.recoveryFailures.listOwnFailures())
            .setLeaseWriteId(components.lease.getPublishedLease().getWriteId())
            .setReachablePeerCount(components.lease.getPublishedLease().getReachablePeerCount())
            .addAllShards(components.shards.listAnnouncedRoutes())
            .setRequestsPerSecond(
                components.shards.sumOverShards(shard -> shard.getRequestRate().getLatestRate()))
            .setResidentBytes(components.memory.getResidentBytes())
            .setMemoryLimitBytes(config.memoryLimitBytes())
            .setWorkingSetBytes(components.evictor.getWorkingSetBytes());
    return switch (state) {
      case READY -> status.addAllGateObjections(components.backlogCheck.listViolations());
      case STARTING, LEASE_LAPSED, ISOLATED, DRAINING ->
          status.addGateObjections("is in state " + state);
      case DRAINED, STOPPED -> status;
    };
  }

  @Override
  public void endIncarnation(String reason) {
    if (!ended) {
      ended = true;
      logger.info("Incarnation {} ends because {}", components.address.incarnation(), reason);
      scope.close();
      endHandler.run();
    }
  }
}
