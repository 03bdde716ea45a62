package io.cellfleet.core.cluster;

import io.cellfleet.core.base.async.EventLoopMonitor;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.lifecycle.IncarnationContext;
import io.cellfleet.core.base.lifecycle.Lifecycle;
import io.cellfleet.core.base.lifecycle.NodeState;
import io.cellfleet.core.base.lifecycle.Registry;
import io.cellfleet.core.cluster.health.PeerObserver;
import io.cellfleet.core.cluster.health.QuorumMonitor;
import io.cellfleet.core.cluster.health.ReadinessProbe;
import io.cellfleet.core.cluster.health.RejoinCheck;
import io.cellfleet.core.cluster.health.StoreMonitor;
import io.cellfleet.core.cluster.health.SuspendableStore;
import io.cellfleet.core.cluster.membership.BucketChallenger;
import io.cellfleet.core.cluster.membership.FleetDiscovery;
import io.cellfleet.core.cluster.membership.IsolationDetector;
import io.cellfleet.core.cluster.membership.MassStartDetector;
import io.cellfleet.core.cluster.membership.Member;
import io.cellfleet.core.cluster.membership.Membership;
import io.cellfleet.core.cluster.membership.PeerAuthorizer;
import io.cellfleet.core.cluster.membership.PeerClient;
import io.cellfleet.core.cluster.membership.RecoveryFailures;
import io.cellfleet.core.cluster.membership.StatusExchange;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.PeerRequest;
import io.cellfleet.core.proto.PeerRequest.BodyCase;
import io.cellfleet.core.proto.PeerResponse;
import io.cellfleet.core.proto.Route;
import io.cellfleet.core.spi.PeerAddress;
import io.cellfleet.core.storage.StorageSubsystem;
import io.cellfleet.core.storage.lease.BucketBarrier;
import io.cellfleet.core.storage.lease.LeaseKeeper;
import java.util.function.Consumer;

/** An incarnation's view of the fleet, its calls to peers, and its observations of their health. */
public final class ClusterSubsystem {
  public final Membership membership;
  public final MassStartDetector massStart;
  public final PeerClient peers;
  public final PeerAuthorizer authorizer;
  public final FleetDiscovery discovery;
  public final StatusExchange statuses;
  public final RecoveryFailures recoveryFailures;
  public final EventLoopMonitor eventLoop;
  public final PeerObserver observer;
  public final QuorumMonitor quorum;
  public final RejoinCheck rejoinCheck;
  public final BucketBarrier barrier;
  public final ReadinessProbe readiness;

  private final LeaseKeeper lease;
  private final BucketChallenger challenger;
  private final IsolationDetector isolation;

  /** {@code routeListener} receives each route in a peer's status. */
  public ClusterSubsystem(
      IncarnationContext context,
      StorageSubsystem storage,
      StoreMonitor storeMonitor,
      SuspendableStore store,
      Lease initialLease,
      Consumer<Route> routeListener) {
    TaskScope scope = context.scope();
    Lifecycle lifecycle = context.lifecycle();
    PeerAddress address = Member.toAddress(initialLease);
    lease = storage.lease;
    membership = new Membership(scope, storage.leases, context.incarnation());
    massStart = new MassStartDetector(scope, context.clock(), membership);
    challenger = new BucketChallenger(scope, storage.bucket, initialLease);
    membership.addStatusListener(status -> challenger.addToken(status.getBucketToken()));
    peers =
        new PeerClient(
            scope,
            context.environment().transport(),
            membership,
            massStart,
            challenger,
            address.secret(),
            context.clock().getEpochClock());

    statuses =
        new StatusExchange(
            scope, membership, peers, lease, context.registry()::buildStatus, routeListener);
    int maxSmallFleetSize = context.config().tuning().maxSmallFleetSize();
    discovery =
        new FleetDiscovery(scope, storage.bucket, membership, peers, statuses, maxSmallFleetSize);
    authorizer = new PeerAuthorizer(scope, membership, discovery);
    recoveryFailures = new RecoveryFailures(membership, statuses);
    isolation =
        new IsolationDetector(
            scope,
            context.clock(),
            membership,
            lease,
            recoveryFailures::hasFailure,
            lifecycle::isDraining);
    lease.setExtensionCondition(
        () -> membership.getMembers().size() >= maxSmallFleetSize && isolation.reachesMajority());
    eventLoop = new EventLoopMonitor(scope);
    observer = new PeerObserver(scope, membership, peers, eventLoop, storeMonitor, lease);
    quorum = new QuorumMonitor(scope, membership, massStart, observer, lease, store);
    rejoinCheck = new RejoinCheck(scope, membership, observer, address, isolation);
    barrier =
        new BucketBarrier(
            scope, storage.leases, lease, () -> membership.getMembers().size(), context.counters());
    readiness = new ReadinessProbe(scope, storage.bucket, barrier, membership, observer);

    lifecycle.runAfterJoin(isolation::startTimers);
    lifecycle.runAfterJoin(eventLoop::startTimers);
    lifecycle.runAfterJoin(quorum::startTimers);
    lifecycle.addUnreadyCondition(NodeState.ISOLATED, isolation::isIsolated);
    addPeerHandlers(context.registry());
    addFields(context.registry(), lifecycle);
  }

  private void addPeerHandlers(Registry registry) {
    registry.addPeerHandler(
        BodyCase.STATUS,
        (request, response) ->
            response.setStatus(statuses.handleStatus(request.getSender(), request.getStatus())));
    registry.addPeerHandler(BodyCase.ENDED_LEASE, this::handleEndedLease);
    registry.addPeerHandler(BodyCase.HEARTBEAT, this::handleHeartbeat);
    registry.addAsyncPeerHandler(
        BodyCase.LEASE_QUERY,
        (request, response, _) ->
            discovery.answerQuery(request.getLeaseQuery()).thenApply(response::setLeases));
    registry.addAsyncPeerHandler(
        BodyCase.OBSERVE_INCARNATION,
        (request, response, _) ->
            observer
                .observePeer(request.getObserveIncarnation())
                .thenApply(response::setObservation));
    registry.addAsyncPeerHandler(
        BodyCase.PROBE_INCARNATION,
        (request, response, _) ->
            observer
                .checkProcessGone(request.getProbeIncarnation())
                .thenApply(response::setConfirmed));
    registry.addAsyncPeerHandler(
        BodyCase.RELAY,
        (request, response, _) ->
            peers.relayCall(request.getRelay()).thenApply(response::mergeFrom));
    registry.addAsyncPeerHandler(
        BodyCase.BUCKET_CHALLENGE,
        (request, response, _) ->
            challenger
                .answerChallenge(request.getBucketChallenge())
                .thenApply(response::setBucketChallenge));
  }

  private void addFields(Registry registry, Lifecycle lifecycle) {
    registry.addStatusFields(status ->
        status
            .setAcceptingShards(lifecycle.isReady())
            .setDraining(lifecycle.isDraining())
            .setBucketToken(challenger.getToken())
            .setIsolationDateSeconds(isolation.getIsolationDateSeconds())
            .setReachablePeerCount(lease.getPublishedLease().getReachablePeerCount())
            .addAllRecoveryFailures(recoveryFailures.listOwnFailures()));
    registry.addDescriptionFields(description ->
        description.setResumedFromPause(eventLoop.hasResumedWithin(LeaseKeeper.OVERDUE_AGE)));
    registry.addGauge("peers", () -> membership.getMembers().size());
    registry.addGauge("relayed_peers", () -> membership.listMembers(Member::isRelayed).size());
    registry.addGauge("failed_recoveries", () -> recoveryFailures.listOwnFailures().size());
  }

  private void handleEndedLease(PeerRequest request, PeerResponse.Builder response) {
    membership.observeLease(request.getEndedLease());
    if (request.getEndedLease().getIncarnation().equals(request.getReceiver())) {
      lease.handleFenced(request.getEndedLease());
    }
    response.setConfirmed(true);
  }

  private void handleHeartbeat(PeerRequest request, PeerResponse.Builder response) {
    response.setHeartbeat(
        observer.answerHeartbeat(request.getHeartbeat()).toBuilder()
            .setCallerFenced(membership.findEndedLease(request.getSender()).isPresent()));
  }
}
