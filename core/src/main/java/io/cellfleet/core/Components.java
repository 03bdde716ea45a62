package io.cellfleet.core;

import com.google.protobuf.ByteString;
import io.cellfleet.core.base.async.Counters;
import io.cellfleet.core.base.async.EventLoopMonitor;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.config.NodeConfig;
import io.cellfleet.core.base.time.ExpiryHorizon;
import io.cellfleet.core.base.time.StoreClock;
import io.cellfleet.core.cell.execution.AdmissionControl;
import io.cellfleet.core.cell.execution.BacklogBudget;
import io.cellfleet.core.cell.execution.CellAccess;
import io.cellfleet.core.cell.execution.CellRunner;
import io.cellfleet.core.cell.execution.DateCheck;
import io.cellfleet.core.cell.execution.MessageGate;
import io.cellfleet.core.cell.execution.ResponseGate;
import io.cellfleet.core.cell.routing.Router;
import io.cellfleet.core.cell.wakeup.WakeupRunner;
import io.cellfleet.core.cell.wakeup.WakeupScanner;
import io.cellfleet.core.cell.wakeup.WakeupScheduler;
import io.cellfleet.core.cluster.health.PeerObserver;
import io.cellfleet.core.cluster.health.ReadinessProbe;
import io.cellfleet.core.cluster.health.RejoinCheck;
import io.cellfleet.core.cluster.health.StoreMonitor;
import io.cellfleet.core.cluster.membership.BucketChallenger;
import io.cellfleet.core.cluster.membership.FleetDiscovery;
import io.cellfleet.core.cluster.membership.IsolationDetector;
import io.cellfleet.core.cluster.membership.Member;
import io.cellfleet.core.cluster.membership.Membership;
import io.cellfleet.core.cluster.membership.PeerAuthorizer;
import io.cellfleet.core.cluster.membership.PeerClient;
import io.cellfleet.core.cluster.membership.StatusExchange;
import io.cellfleet.core.log.BatchSender;
import io.cellfleet.core.log.CommitLog;
import io.cellfleet.core.log.LogBarrier;
import io.cellfleet.core.log.LogClient;
import io.cellfleet.core.log.LogHost;
import io.cellfleet.core.log.LogSelector;
import io.cellfleet.core.log.RollUpWriter;
import io.cellfleet.core.log.SealedLogs;
import io.cellfleet.core.log.WriterElection;
import io.cellfleet.core.operations.backup.BackupParticipant;
import io.cellfleet.core.operations.placement.Balancer;
import io.cellfleet.core.operations.placement.Drainer;
import io.cellfleet.core.operations.placement.HotShardOffloader;
import io.cellfleet.core.operations.placement.ShardMover;
import io.cellfleet.core.operations.rollout.BacklogCheck;
import io.cellfleet.core.operations.rollout.MethodSampleFetcher;
import io.cellfleet.core.operations.rollout.RolloutGate;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LogDescriptor;
import io.cellfleet.core.proto.NodeStatus;
import io.cellfleet.core.proto.WrittenLog;
import io.cellfleet.core.shard.activity.ActivityMonitor;
import io.cellfleet.core.shard.activity.MoveHistory;
import io.cellfleet.core.shard.activity.ProcessHistory;
import io.cellfleet.core.shard.checkpoint.CheckpointScheduler;
import io.cellfleet.core.shard.checkpoint.Checkpointer;
import io.cellfleet.core.shard.checkpoint.DamagedLayerVerifier;
import io.cellfleet.core.shard.checkpoint.LayerSweeper;
import io.cellfleet.core.shard.checkpoint.TransferBuilder;
import io.cellfleet.core.shard.handoff.HandoffReceiver;
import io.cellfleet.core.shard.handoff.HandoffSender;
import io.cellfleet.core.shard.memory.CellEvictor;
import io.cellfleet.core.shard.memory.CellLoader;
import io.cellfleet.core.shard.memory.MemoryBudget;
import io.cellfleet.core.shard.ownership.OwnedShards;
import io.cellfleet.core.shard.ownership.RouteTable;
import io.cellfleet.core.shard.recovery.ClaimPrefetcher;
import io.cellfleet.core.shard.recovery.ColdStart;
import io.cellfleet.core.shard.recovery.FailureDetector;
import io.cellfleet.core.shard.recovery.HeartbeatMonitor;
import io.cellfleet.core.shard.recovery.IncarnationSweeper;
import io.cellfleet.core.shard.recovery.LateObjectSweeper;
import io.cellfleet.core.shard.recovery.LogRecovery;
import io.cellfleet.core.shard.recovery.OrphanScanner;
import io.cellfleet.core.shard.recovery.PeerProber;
import io.cellfleet.core.shard.recovery.RecoveryFailures;
import io.cellfleet.core.shard.recovery.RecoveryResultWriter;
import io.cellfleet.core.shard.recovery.ShardClaimer;
import io.cellfleet.core.shard.witness.ReadRevocation;
import io.cellfleet.core.spi.CellExecutor;
import io.cellfleet.core.spi.NodeEnvironment;
import io.cellfleet.core.spi.PeerAddress;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.DeletionQueue;
import io.cellfleet.core.storage.layer.LayerStore;
import io.cellfleet.core.storage.lease.BucketBarrier;
import io.cellfleet.core.storage.lease.LeaseKeeper;
import io.cellfleet.core.storage.lease.LeaseStore;
import io.cellfleet.core.storage.ownership.OwnershipStore;
import io.cellfleet.core.storage.schema.SchemaHistory;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Constructs and connects the components of one incarnation, from the bucket upwards.
 *
 * <p>Invariant: a component receives only components that are constructed before it, so their
 * dependencies have no cycle. The exceptions are the callbacks of this class, which no constructor
 * may call.
 *
 * <p>No constructor starts a timer. The join starts them all in its last step, except those that
 * continue one of its own steps: lease renewal, the status exchange, and log selection.
 */
final class Components {
  private static final Logger logger = LoggerFactory.getLogger(Components.class);

  private static final int SECRET_BYTES = 32;
  private static final Duration EXECUTOR_CHECK_INTERVAL = Duration.ofMillis(250);

  private final TaskScope scope;
  private final Runnable endHandler;
  private final PeerAddress address;
  private final IncarnationState state;
  private final StatusBuilder statusBuilder;
  private final Incarnation entryPoints;
  private boolean ended;

  /**
   * Returns an incarnation that calls {@code endHandler} once, when it is fenced or has retired.
   */
  static Incarnation createIncarnation(
      NodeConfig config,
      NodeEnvironment environment,
      StoreClock clock,
      Counters counters,
      FleetIdentity identity,
      ProcessHistory history,
      Runnable endHandler) {
    return new Components(config, environment, clock, counters, identity, history, endHandler)
        .entryPoints;
  }

  private Components(
      NodeConfig config,
      NodeEnvironment environment,
      StoreClock clock,
      Counters counters,
      FleetIdentity identity,
      ProcessHistory history,
      Runnable endHandler) {
    this.endHandler = endHandler;
    scope =
        new TaskScope(
            environment,
            failure -> {
              environment.invariantViolationHandler().accept(failure);
              endIncarnation("of an unexpected " + failure);
            });
    Lease initialLease = buildInitialLease(config, scope, clock);
    String incarnation = initialLease.getIncarnation();
    address = Member.toAddress(initialLease);

    // The bucket and the lease.
    var storeMonitor = new StoreMonitor(scope, environment.store(), LeaseStore.getKey(incarnation));
    var bucket = new Bucket(scope, storeMonitor, clock, counters);
    var layers = new LayerStore(scope, bucket, config.tuning().blockBytes());
    var leases = new LeaseStore(scope, bucket);
    var ownership = new OwnershipStore(scope, bucket);
    var lease = new LeaseKeeper(scope, leases, initialLease, this::endIncarnation);

    // The view of the fleet.
    var membership = new Membership(scope, leases, incarnation);
    membership.addStatusListener(status -> identity.adoptIfSmaller(status.getFleetId()));
    var deletions = new DeletionQueue(scope, clock, bucket);
    var challenger = new BucketChallenger(scope, bucket, initialLease);
    membership.addStatusListener(status -> challenger.addToken(status.getBucketToken()));
    var peers =
        new PeerClient(scope, environment.transport(), membership, challenger, address.secret());
    var authorizer = new PeerAuthorizer(scope, membership);
    var discovery = new FleetDiscovery(scope, membership, peers);
    var routes = new RouteTable();
    var statuses =
        new StatusExchange(
            scope,
            membership,
            peers,
            lease,
            () -> buildStatus().setBucketToken(challenger.getToken()),
            routes::updateRoute);
    var recoveryFailures = new RecoveryFailures(membership, statuses);
    var isolation =
        new IsolationDetector(
            scope, clock, membership, lease, recoveryFailures::hasFailure, this::isDraining);

    // Health.
    var eventLoop = new EventLoopMonitor(scope);
    var observer = new PeerObserver(scope, membership, peers, eventLoop, storeMonitor, lease);
    var rejoinCheck = new RejoinCheck(scope, membership, observer, address, isolation);

    // Owned shards.
    var shards = new OwnedShards(incarnation, ownership, this::endIncarnation);
    shards.addListener(routes::updateRoute);
    // The source announces a handoff, because its target has often just started.
    shards.addListener(route -> {
      if (!route.getOwner().equals(incarnation)) {
        statuses.announceChange();
      }
    });
    history.startDates().recordOwnLease(initialLease);
    membership.addDepartureListener(history.failures()::recordDeparture);
    var moves = new MoveHistory(config.nodeId(), clock, counters);
    var activity = new ActivityMonitor(scope, counters, history.methods());

    // The commit path.
    var rollUps =
        new RollUpWriter(
            scope, layers, lease, deletions, membership, shards::getFirstUncheckpointedSequence);
    var election = new WriterElection(config, clock, membership, statuses);
    var logHost =
        new LogHost(
            scope,
            bucket,
            leases,
            lease,
            deletions,
            membership,
            counters,
            election::getMinSegmentInterval,
            this::endIncarnation);
    var logClient = new LogClient(logHost, membership, peers);
    var logSelector = new LogSelector(scope, lease, membership, election, logClient, this::isReady);
    var batchSender = new BatchSender(scope, bucket, lease, logSelector, logClient, counters);
    var commitLog = new CommitLog(scope, incarnation, logSelector, batchSender, rollUps, counters);

    // Loading and checkpointing cells.
    var horizon = new ExpiryHorizon(scope, clock, this::endIncarnation);
    membership.addStatusListener(status -> horizon.observePeerTime(status.getCellDateSeconds()));
    shards.addListener(route -> {
      if (route.getOwner().equals(incarnation)) {
        horizon.recordShardArrival();
      }
    });
    var memory =
        new MemoryBudget(
            scope, config.memoryLimitBytes(), environment.heap().getMaxBytes(), shards);
    var loader = new CellLoader(scope, layers, shards, horizon, memory, counters);
    var checkpointer =
        new Checkpointer(scope, layers, shards, commitLog, deletions, horizon, memory, counters);
    var backlog = new BacklogBudget(scope, config, shards, commitLog, rollUps);
    var transfers =
        new TransferBuilder(scope, config.tuning(), layers, horizon, memory, backlog::isFull);

    // Failover.
    var sealedLogs = new SealedLogs(scope, bucket, leases, membership, peers);
    var recovery =
        new LogRecovery(
            scope,
            incarnation,
            sealedLogs,
            leases,
            layers,
            new RecoveryResultWriter(
                scope, layers, config.getMaxUncheckpointedBytes(), membership::hasOlderRevision),
            peers,
            logClient,
            new ReadRevocation(scope, clock, membership, peers),
            counters);
    var prober = new PeerProber(scope, membership, peers, statuses);

    var detector =
        new FailureDetector(
            scope, clock, bucket, lease, membership, prober, recovery, recoveryFailures);
    var prefetcher =
        new ClaimPrefetcher(scope, config, ownership, layers, routes, membership, this::isReady);
    var claimer =
        new ShardClaimer(
            transfers,
            prefetcher,
            ownership,
            layers,
            shards,
            routes,
            membership,
            this::isReady,
            statuses,
            moves);
    var orphans = new OrphanScanner(scope, routes, membership, shards, claimer, detector, prober);
    var coldStart = new ColdStart(scope, membership, statuses, routes, loader);

    // The request path, from the response back to the router.
    var barrier =
        new BucketBarrier(scope, leases, lease, () -> membership.getMembers().size(), counters);
    var ownershipCheck = new LogBarrier(scope, commitLog, barrier);
    var responseGate = new ResponseGate(scope, commitLog, ownershipCheck);
    var access =
        new CellAccess(
            scope, clock, horizon, lease, shards, loader, responseGate, orphans::findRedirect);
    // A refusal by the owner has already cost a forward, so its limit exceeds any router's.
    var admission = new AdmissionControl(config, backlog, memory, activity);
    var messageGate = new MessageGate();
    var runner =
        new CellRunner(
            scope,
            config,
            environment.executor(),
            admission,
            access,
            responseGate,
            commitLog,
            rollUps,
            horizon,
            clock,
            messageGate,
            new DateCheck(scope, clock, barrier),
            membership);
    var evictor = new CellEvictor(scope, shards, memory, horizon, runner::isBusy, counters);
    var router =
        new Router(
            scope,
            config.nodeId(),
            clock,
            routes,
            membership,
            peers,
            runner,
            orphans,
            () -> isFleetDrained(membership));

    // Handoffs, drains and the rollout gate.
    var receiver =
        new HandoffReceiver(
            scope,
            clock,
            shards,
            memory,
            () -> isReady() && !backlog.isFull(),
            claimer::resolveShard);
    var sender =
        new HandoffSender(
            scope, config.tuning(), clock, shards, checkpointer, transfers, memory, peers, moves);
    var mover =
        new ShardMover(
            scope, clock, membership, routes, sender, lease, statuses, shards, config.tuning());
    var drainer =
        new Drainer(scope, bucket, routes, membership, shards, mover, this::isReleasingShards);
    var backlogCheck = new BacklogCheck(scope, config, shards, loader, commitLog);
    var versions =
        new MethodSampleFetcher(initialLease, clock, membership, peers, activity, history);
    var gate = new RolloutGate(config.nodeId(), membership, statuses, orphans, versions);

    // Periodic work that no other component calls.
    var heartbeats = new HeartbeatMonitor(scope, membership, observer, recovery, counters);
    var checkpoints =
        new CheckpointScheduler(
            scope,
            config,
            shards,
            commitLog,
            checkpointer,
            membership,
            this::isReady,
            this::isReleasingShards);
    var balancer =
        new Balancer(
            scope,
            config.appVersion(),
            membership,
            shards,
            mover,
            () -> isReady() && orphans.countOrphans() == 0);
    var offloader = new HotShardOffloader(scope, shards, mover, this::isReady);
    var wakeups =
        new WakeupScheduler(
            scope,
            clock,
            shards,
            new WakeupRunner(scope, clock, access, router, messageGate, counters),
            config.tuning().messageLimits(),
            this::isReady,
            counters);
    var wakeupScanner = new WakeupScanner(scope, clock, shards, layers, horizon, memory, config);
    var backupParticipant = new BackupParticipant(scope, bucket, lease, messageGate, deletions);
    var layerSweeper = new LayerSweeper(bucket, shards, deletions, barrier);
    var layerVerifier = new DamagedLayerVerifier(shards, layers, memory);
    var lateObjectSweeper = new LateObjectSweeper(scope, clock, bucket, leases);
    var incarnationSweeper =
        new IncarnationSweeper(bucket, leases, layers, ownership, membership, routes);

    Runnable startTimers =
        () -> {
          deletions.startTimers();
          isolation.startTimers();
          eventLoop.startTimers();
          activity.startTimers();
          scope.spawn(history.inheritFromPeers(config.appVersion(), membership, peers));
          rollUps.startTimers();
          logHost.startTimers();

          horizon.startTimers();
          loader.startTimers();
          evictor.startTimers();
          router.startTimers();
          receiver.startTimers();
          drainer.startTimers();
          orphans.startTimers();
          heartbeats.startTimers();
          checkpoints.startTimers();
          balancer.startTimers();
          offloader.startTimers();
          backupParticipant.startTimers();
          wakeups.startTimers();
          wakeupScanner.startTimers();
          layerSweeper.startTimers(scope, membership);
          layerVerifier.startTimers(scope);
          lateObjectSweeper.startTimers(membership);
          incarnationSweeper.startTimers(scope);
          scope.repeat(EXECUTOR_CHECK_INTERVAL, () -> endIfExhausted(environment.executor()));
        };

    // The incarnation's lifecycle and its entry points.
    state = new IncarnationState(lease, isolation, shards, receiver, claimer, coldStart);
    statusBuilder =
        new StatusBuilder(
            config,
            identity,
            state,
            lease,
            isolation,
            shards,
            logSelector,
            memory,
            evictor,
            recoveryFailures,
            detector,
            coldStart,
            backlogCheck,
            history.startDates(),
            clock);
    var join =
        new JoinSequence(
            scope,
            config,
            identity,
            state,
            leases,
            lease,
            membership,
            discovery,
            routes,
            statuses,
            logSelector,
            rejoinCheck,
            detector,
            claimer,
            coldStart,
            peers,
            horizon,
            clock,
            bucket,
            environment.heap(),
            startTimers);
    var leave =
        new LeaveSequence(
            scope,
            state,
            deletions,
            lease,
            peers,
            statuses,
            shards,
            logHost,
            recovery,
            admission,
            router,
            drainer,
            this::endIncarnation);
    var reporter =
        new Reporter(
            scope,
            config,
            counters,
            state,
            shards,
            lease,
            membership,
            peers,
            routes,
            moves,
            history,
            activity,
            eventLoop,
            commitLog,
            memory,
            evictor,
            loader,
            recoveryFailures,
            detector,
            router);
    var dispatcher =
        new PeerRequestDispatcher(
            scope,
            lease,
            membership,
            authorizer,
            challenger,
            horizon,
            discovery,
            routes,
            statuses,
            activity,
            logHost,
            prober,
            observer,
            prefetcher,
            sealedLogs,
            runner,
            receiver,
            reporter);
    entryPoints =
        new Incarnation(
            scope,
            address,
            state,
            join,
            leave,
            router,
            dispatcher,
            reporter,
            gate,
            eventLoop,
            membership,
            new ReadinessProbe(scope, barrier, membership, observer));
  }

  private NodeStatus.Builder buildStatus() {
    return statusBuilder.buildStatus();
  }

  private void endIfExhausted(CellExecutor executor) {
    if (executor.isExhausted()) {
      endIncarnation("cell code has blocked all worker threads");
    }
  }

  private void endIncarnation(String reason) {
    if (!ended) {
      ended = true;
      logger.info("Incarnation {} ends because {}", address.incarnation(), reason);
      scope.close();
      endHandler.run();
    }
  }

  private boolean isReady() {
    return state.getState() == NodeState.READY;
  }

  private boolean isFleetDrained(Membership membership) {
    return state.getState() == NodeState.DRAINED
        && membership.getMembers().stream().allMatch(member -> member.getStatus().getDraining());
  }

  private boolean isDraining() {
    return state.isDraining();
  }

  private boolean isReleasingShards() {
    NodeState current = state.getState();
    return current == NodeState.DRAINING || current == NodeState.ISOLATED;
  }

  private static Lease buildInitialLease(NodeConfig config, TaskScope scope, StoreClock clock) {
    String incarnation = scope.generateId();
    byte[] secret = new byte[SECRET_BYTES];
    scope.getRandom().nextBytes(secret);
    LogDescriptor ownLog = LogHost.describeOwnLog(incarnation);
    return Lease.newBuilder()
        .setIncarnation(incarnation)
        .setProtocolRevision(Membership.PROTOCOL_REVISION)
        .setNodeId(config.nodeId())
        .setHost(config.peerHost())
        .setPort(config.peerPort())
        .setSecret(ByteString.copyFrom(secret))
        .setAppVersion(config.appVersion())
        .addAllCellTypes(SchemaHistory.listCellTypes(config.schema().getMembersList()))
        .setZone(config.zone())
        .setCellUrl(config.cellUrl())
        .setStartDateSeconds(clock.getDateSeconds())
        .addLogs(ownLog)
        .addWrittenLogs(WrittenLog.newBuilder().setLog(ownLog))
        .build();
  }
}
