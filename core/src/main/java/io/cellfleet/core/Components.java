package io.cellfleet.core;

import com.google.protobuf.ByteString;
import io.cellfleet.core.activity.ActivityMonitor;
import io.cellfleet.core.activity.FailureHistory;
import io.cellfleet.core.activity.MoveHistory;
import io.cellfleet.core.async.Counters;
import io.cellfleet.core.async.EventLoopMonitor;
import io.cellfleet.core.async.TaskScope;
import io.cellfleet.core.bucket.Bucket;
import io.cellfleet.core.bucket.DeletionQueue;
import io.cellfleet.core.cell.AdmissionControl;
import io.cellfleet.core.cell.BacklogBudget;
import io.cellfleet.core.cell.CellAccess;
import io.cellfleet.core.cell.CellRunner;
import io.cellfleet.core.cell.ResponseGate;
import io.cellfleet.core.checkpoint.CellLoader;
import io.cellfleet.core.checkpoint.CheckpointScheduler;
import io.cellfleet.core.checkpoint.Checkpointer;
import io.cellfleet.core.checkpoint.LayerSweeper;
import io.cellfleet.core.checkpoint.TransferBuilder;
import io.cellfleet.core.config.NodeConfig;
import io.cellfleet.core.handoff.HandoffReceiver;
import io.cellfleet.core.handoff.HandoffSender;
import io.cellfleet.core.health.HeartbeatMonitor;
import io.cellfleet.core.health.PeerObserver;
import io.cellfleet.core.health.RejoinCheck;
import io.cellfleet.core.health.StoreMonitor;
import io.cellfleet.core.layer.LayerStore;
import io.cellfleet.core.lease.BucketBarrier;
import io.cellfleet.core.lease.LeaseKeeper;
import io.cellfleet.core.lease.LeaseStore;
import io.cellfleet.core.lease.OwnershipCheck;
import io.cellfleet.core.log.CommitLog;
import io.cellfleet.core.log.LogBarrier;
import io.cellfleet.core.log.LogClient;
import io.cellfleet.core.log.LogHost;
import io.cellfleet.core.log.LogSelector;
import io.cellfleet.core.log.RollUpWriter;
import io.cellfleet.core.log.SealedLogs;
import io.cellfleet.core.log.WriterElection;
import io.cellfleet.core.membership.FleetDiscovery;
import io.cellfleet.core.membership.IsolationDetector;
import io.cellfleet.core.membership.Member;
import io.cellfleet.core.membership.Membership;
import io.cellfleet.core.membership.PeerAuthorizer;
import io.cellfleet.core.membership.PeerClient;
import io.cellfleet.core.membership.StatusExchange;
import io.cellfleet.core.memory.CellEvictor;
import io.cellfleet.core.memory.MemoryBudget;
import io.cellfleet.core.ownership.OwnedShards;
import io.cellfleet.core.ownership.OwnershipStore;
import io.cellfleet.core.placement.BacklogCheck;
import io.cellfleet.core.placement.Balancer;
import io.cellfleet.core.placement.Drainer;
import io.cellfleet.core.placement.HotShardOffloader;
import io.cellfleet.core.placement.RolloutGate;
import io.cellfleet.core.placement.ShardMover;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LogDescriptor;
import io.cellfleet.core.proto.NodeStatus;
import io.cellfleet.core.proto.Route;
import io.cellfleet.core.proto.WrittenLog;
import io.cellfleet.core.recovery.ClaimPrefetcher;
import io.cellfleet.core.recovery.ColdStart;
import io.cellfleet.core.recovery.FailureDetector;
import io.cellfleet.core.recovery.IncarnationSweeper;
import io.cellfleet.core.recovery.LateObjectSweeper;
import io.cellfleet.core.recovery.LogRecovery;
import io.cellfleet.core.recovery.OrphanScanner;
import io.cellfleet.core.recovery.PeerProber;
import io.cellfleet.core.recovery.RecoveryFailures;
import io.cellfleet.core.recovery.RecoveryResultWriter;
import io.cellfleet.core.recovery.ShardClaimer;
import io.cellfleet.core.rollout.VersionCheck;
import io.cellfleet.core.routing.RouteTable;
import io.cellfleet.core.routing.Router;
import io.cellfleet.core.schema.SchemaHistory;
import io.cellfleet.core.spi.NodeEnvironment;
import io.cellfleet.core.spi.PeerAddress;
import io.cellfleet.core.time.ExpiryHorizon;
import io.cellfleet.core.time.StoreClock;
import io.cellfleet.core.wakeup.WakeupRunner;
import io.cellfleet.core.wakeup.WakeupScanner;
import io.cellfleet.core.wakeup.WakeupScheduler;
import io.cellfleet.core.witness.ReadRevocation;
import io.cellfleet.core.witness.WitnessCheck;
import io.cellfleet.core.witness.WitnessSelector;
import io.cellfleet.core.witness.WitnessService;

/**
 * Constructs and connects the components of one incarnation, from the bucket upwards.
 *
 * <p>Invariant: a component receives only components that are constructed before it, so their
 * dependencies have no cycle. The compiler checks that as long as all wiring is in the constructor:
 * a method could read a field that is still null.
 */
final class Components {
  private static final int SECRET_BYTES = 32;

  /** What the components need to know about their incarnation. */
  interface Lifecycle {
    NodeState getState();

    NodeStatus.Builder buildStatus();

    void endIncarnation(String reason);
  }

  final Lease initialLease;
  final PeerAddress address;
  final LeaseStore leases;
  final DeletionQueue deletions;
  final LeaseKeeper lease;
  final Membership membership;
  final PeerClient peers;
  final PeerAuthorizer authorizer;
  final FleetDiscovery discovery;
  final RouteTable routes;
  final StatusExchange statuses;
  final IsolationDetector isolation;
  final OwnedShards shards;
  final MoveHistory moves;
  final FailureHistory failures;
  final ActivityMonitor activity;
  final LogHost logHost;
  final LogSelector logSelector;
  final CommitLog commitLog;
  final MemoryBudget memory;
  final CellEvictor evictor;
  final CellLoader loader;
  final LogRecovery recovery;
  final PeerProber prober;
  final PeerObserver observer;
  final RejoinCheck rejoinCheck;
  final RecoveryFailures recoveryFailures;
  final FailureDetector detector;
  final ShardClaimer claimer;
  final ClaimPrefetcher prefetcher;
  final SealedLogs sealedLogs;
  final ColdStart coldStart;
  final WitnessService witnessService;
  final WitnessSelector witnessSelector;
  final AdmissionControl admission;
  final CellRunner runner;
  final Router router;
  final EventLoopMonitor eventLoop;
  final HandoffReceiver receiver;
  final Drainer drainer;
  final BacklogCheck backlogCheck;
  final RolloutGate gate;

  private final NodeConfig config;
  private final TaskScope scope;
  final StoreClock clock;

  private final Counters counters;
  private final Lifecycle lifecycle;
  final Bucket bucket;
  private final LayerStore layers;
  private final OwnershipStore ownership;
  private final ExpiryHorizon horizon;
  private final Checkpointer checkpointer;
  private final OrphanScanner orphans;
  private final CellAccess access;
  private final ShardMover mover;

  Components(
      NodeConfig config,
      NodeEnvironment environment,
      TaskScope scope,
      StoreClock clock,
      Counters counters,
      Lifecycle lifecycle) {
    this.config = config;
    this.scope = scope;
    this.clock = clock;
    this.counters = counters;
    this.lifecycle = lifecycle;
    initialLease = buildInitialLease(config, scope, clock);
    String incarnation = initialLease.getIncarnation();
    address = Member.toAddress(initialLease);

    // The bucket and the lease.
    var storeMonitor = new StoreMonitor(scope, environment.store(), LeaseStore.getKey(incarnation));
    bucket = new Bucket(scope, storeMonitor, clock, counters);
    layers = new LayerStore(scope, bucket, config.tuning().blockBytes());
    leases = new LeaseStore(scope, bucket);
    ownership = new OwnershipStore(scope, bucket);
    lease = new LeaseKeeper(scope, leases, initialLease, lifecycle::endIncarnation);

    // The view of the fleet.
    membership = new Membership(scope, leases, incarnation);
    deletions = new DeletionQueue(scope, clock, bucket);
    peers = new PeerClient(scope, environment.transport(), membership, address.secret());
    authorizer = new PeerAuthorizer(scope, membership);
    discovery = new FleetDiscovery(scope, membership, peers);
    routes = new RouteTable();
    statuses =
        new StatusExchange(
            scope, membership, peers, lease, lifecycle::buildStatus, routes::updateRoute);
    isolation = new IsolationDetector(scope, clock, membership, lease);

    // Health.
    eventLoop = new EventLoopMonitor(scope);
    observer = new PeerObserver(scope, membership, peers, eventLoop, storeMonitor, lease);
    rejoinCheck = new RejoinCheck(scope, membership, observer, address);

    // Owned shards.
    shards = new OwnedShards(incarnation, ownership, lifecycle::endIncarnation);
    shards.addListener(routes::updateRoute);
    shards.addListener(this::announceIfMovedAway);
    failures = new FailureHistory(clock::getDateSeconds);
    membership.addDepartureListener(failures::recordDeparture);
    moves = new MoveHistory(config.nodeId(), clock, counters);
    activity = new ActivityMonitor(scope, counters);

    // The commit path.
    var rollUps =
        new RollUpWriter(
            scope, layers, lease, deletions, membership, shards::getFirstUncheckpointedSequence);
    var election = new WriterElection(config, clock, membership, statuses);
    logHost =
        new LogHost(
            scope,
            bucket,
            leases,
            lease,
            deletions,
            membership,
            counters,
            election::getSegmentInterval,
            lifecycle::endIncarnation);
    var logClient = new LogClient(logHost, membership, peers);
    logSelector = new LogSelector(scope, lease, membership, election, logClient, this::isReady);
    commitLog = new CommitLog(scope, bucket, lease, logSelector, logClient, rollUps, counters);

    // Loading and checkpointing cells.
    horizon = new ExpiryHorizon(scope, clock, lifecycle::endIncarnation);
    memory = new MemoryBudget(config.memoryLimitBytes(), shards);
    loader = new CellLoader(scope, layers, shards, horizon, memory, counters);
    checkpointer =
        new Checkpointer(scope, layers, shards, commitLog, deletions, horizon, memory, counters);
    var backlog = new BacklogBudget(scope, config, shards, commitLog, rollUps);
    var transfers =
        new TransferBuilder(scope, config.tuning(), layers, horizon, memory, backlog::isFull);

    // Failover.
    sealedLogs = new SealedLogs(scope, bucket, leases, membership, peers);
    recovery =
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
    prober = new PeerProber(scope, membership, peers, statuses);
    recoveryFailures = new RecoveryFailures(membership, statuses);
    detector =
        new FailureDetector(
            scope, clock, bucket, lease, membership, prober, recovery, recoveryFailures);
    prefetcher =
        new ClaimPrefetcher(scope, config, ownership, layers, routes, membership, this::isReady);
    claimer =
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
    orphans = new OrphanScanner(scope, routes, membership, shards, claimer, detector, prober);
    coldStart = new ColdStart(scope, membership, statuses, routes, loader);

    // The request path, from the response back to the router.
    witnessService = new WitnessService(scope, membership);
    witnessSelector = new WitnessSelector(scope, clock, lease, membership, peers);
    var barrier = new BucketBarrier(scope, leases, lease, counters);
    OwnershipCheck ownershipCheck =
        config.witnessReads()
            ? new WitnessCheck(scope, lease, witnessSelector, barrier, counters)
            : new LogBarrier(scope, commitLog, barrier);
    var responseGate = new ResponseGate(scope, commitLog, ownershipCheck);
    access =
        new CellAccess(
            scope, clock, horizon, lease, shards, loader, responseGate, orphans::findRedirect);
    // A refusal by the owner has already cost a forward, so its limit exceeds any router's.
    admission = new AdmissionControl(config, backlog, activity);
    runner =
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
            membership::hasOlderRevision);
    evictor = new CellEvictor(scope, shards, memory, horizon, runner::isBusy, counters);
    router =
        new Router(scope, clock, routes, membership, peers, runner, orphans, this::isFleetDrained);

    // Handoffs, drains and the rollout gate.
    receiver =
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
    mover =
        new ShardMover(
            scope, clock, membership, routes, sender, lease, statuses, shards, config.tuning());
    drainer =
        new Drainer(scope, bucket, routes, membership, shards, mover, this::isReleasingShards);
    backlogCheck = new BacklogCheck(scope, config, shards, loader, commitLog);
    var versions = new VersionCheck(initialLease, clock, membership, peers, activity.getMethods());
    gate = new RolloutGate(config.nodeId(), membership, statuses, orphans, versions);
  }

  /** Starts the work that needs a live lease and a first view of the fleet. */
  void startBackgroundWork() {
    orphans.startScanning();
    new HeartbeatMonitor(scope, membership, observer, recovery, counters).startMonitoring();
    new CheckpointScheduler(
            scope, config, shards, commitLog, checkpointer, membership, this::isReady)
        .startScheduling();
    new Balancer(
            scope,
            config.appVersion(),
            membership,
            shards,
            mover,
            () -> isReady() && orphans.countOrphans() == 0)
        .startBalancing();
    new HotShardOffloader(scope, shards, mover, this::isReady).startOffloading();
    new LayerSweeper(bucket, shards, deletions).startSweeping(scope, membership);
    new WakeupScheduler(
            scope,
            clock,
            shards,
            new WakeupRunner(scope, clock, access, router, counters),
            config.tuning().messageLimits(),
            this::isReady,
            counters)
        .startScheduling();
    new WakeupScanner(scope, clock, shards, layers, horizon, memory, config).startScanning();
    new LateObjectSweeper(scope, clock, bucket, leases).startSweeping(membership);
    new IncarnationSweeper(bucket, leases, layers, ownership, membership, routes)
        .startSweeping(scope);
  }

  /** The source announces a handoff, because its target has often just started. */
  private void announceIfMovedAway(Route route) {
    if (!route.getOwner().equals(address.incarnation())) {
      statuses.announceChange();
    }
  }

  private boolean isReady() {
    return lifecycle.getState() == NodeState.READY;
  }

  private boolean isFleetDrained() {
    return lifecycle.getState() == NodeState.DRAINED
        && membership.getMembers().stream().allMatch(member -> member.getStatus().getDraining());
  }

  private boolean isReleasingShards() {
    NodeState state = lifecycle.getState();
    return state == NodeState.DRAINING || state == NodeState.ISOLATED;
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
        .setMachineId(config.machineId())
        .setZone(config.zone())
        .setCellUrl(config.cellUrl())
        .setStartDateSeconds(clock.getDateSeconds())
        .addLogs(ownLog)
        .addWrittenLogs(WrittenLog.newBuilder().setLog(ownLog))
        .build();
  }
}
