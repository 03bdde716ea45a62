package io.cellfleet.core;

import com.google.protobuf.ByteString;
import io.cellfleet.core.base.config.NodeConfig;
import io.cellfleet.core.base.lifecycle.IncarnationContext;
import io.cellfleet.core.base.lifecycle.Lifecycle;
import io.cellfleet.core.base.lifecycle.Registry;
import io.cellfleet.core.cell.CellSubsystem;
import io.cellfleet.core.cluster.ClusterSubsystem;
import io.cellfleet.core.cluster.health.StoreMonitor;
import io.cellfleet.core.cluster.health.SuspendableStore;
import io.cellfleet.core.cluster.membership.Member;
import io.cellfleet.core.cluster.membership.Membership;
import io.cellfleet.core.cluster.membership.Releases;
import io.cellfleet.core.log.LogHost;
import io.cellfleet.core.log.LogSubsystem;
import io.cellfleet.core.operations.backup.BackupSubsystem;
import io.cellfleet.core.operations.history.HistorySubsystem;
import io.cellfleet.core.operations.placement.PlacementSubsystem;
import io.cellfleet.core.operations.rollout.RolloutSubsystem;
import io.cellfleet.core.operations.version.VersionSubsystem;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LogDescriptor;
import io.cellfleet.core.proto.WrittenLog;
import io.cellfleet.core.shard.ShardStateSubsystem;
import io.cellfleet.core.shard.activity.ActivitySubsystem;
import io.cellfleet.core.shard.activity.ProcessHistory;
import io.cellfleet.core.shard.handoff.HandoffSubsystem;
import io.cellfleet.core.shard.ownership.OwnershipSubsystem;
import io.cellfleet.core.shard.ownership.RouteTable;
import io.cellfleet.core.shard.recovery.RecoverySubsystem;
import io.cellfleet.core.spi.PeerAddress;
import io.cellfleet.core.storage.StorageSubsystem;
import io.cellfleet.core.storage.bucket.FormatVersion;
import io.cellfleet.core.storage.lease.LeaseStore;
import io.cellfleet.core.storage.lease.LeaseVersion;
import io.cellfleet.core.storage.schema.SchemaHistory;

/**
 * One lease's lifetime: its subsystems, and the entry points that {@link FleetNode} calls.
 *
 * <p>Invariant: a subsystem receives only subsystems that are constructed before it. It affects
 * earlier ones only through their listeners, the {@link Lifecycle} and the {@link Registry}.
 * Nothing that an incarnation held in memory is used after its scope has closed.
 */
final class Incarnation {
  private static final int SECRET_BYTES = 32;

  final Lifecycle lifecycle;
  final PeerAddress address;
  final StorageSubsystem storage;
  final ClusterSubsystem cluster;
  final ShardStateSubsystem shardState;
  final CellSubsystem cells;
  final RolloutSubsystem rollout;
  final VersionSubsystem version;
  final JoinSequence join;
  final LeaveSequence leave;
  final Reporter reporter;
  final PeerRequestDispatcher dispatcher;

  /**
   * {@code identity} and {@code history} belong to the process, and outlive the incarnation. If the
   * process knows that the cluster version is {@code finalized}, the lease starts with format 2.
   */
  Incarnation(
      IncarnationContext context,
      FleetIdentity identity,
      ProcessHistory history,
      boolean finalized) {
    lifecycle = context.lifecycle();
    Lease initialLease = buildInitialLease(context, finalized);
    address = Member.toAddress(initialLease);
    var storeMonitor =
        new StoreMonitor(
            context.scope(),
            context.environment().store(),
            LeaseStore.getKey(context.incarnation()));
    var routes = new RouteTable();

    var store = new SuspendableStore(storeMonitor);
    storage = new StorageSubsystem(context, store, initialLease, identity.getBucketLocation());
    cluster =
        new ClusterSubsystem(
            context, storage, storeMonitor, store, initialLease, routes::updateRoute);
    var ownership = new OwnershipSubsystem(context, storage, cluster, routes);
    var activity = new ActivitySubsystem(context, cluster, history, initialLease);
    var log =
        new LogSubsystem(
            context, storage, cluster, ownership.shards::getFirstUncheckpointedSequence);
    shardState = new ShardStateSubsystem(context, storage, cluster, ownership, log);
    var recovery =
        new RecoverySubsystem(context, storage, cluster, ownership, activity, log, shardState);
    var handoff =
        new HandoffSubsystem(context, cluster, ownership, log, activity, shardState, recovery);
    cells =
        new CellSubsystem(
            context, storage, cluster, ownership, activity, log, shardState, recovery);
    var placement =
        new PlacementSubsystem(
            context, storage, cluster, log, ownership, recovery, handoff, cells.tasks);
    rollout =
        new RolloutSubsystem(
            context,
            initialLease,
            storage.lease,
            cluster,
            ownership,
            activity,
            log,
            shardState,
            recovery);
    version = new VersionSubsystem(context, storage, cluster, ownership, log, recovery);
    BackupSubsystem.register(context, storage, cells);
    HistorySubsystem.register(context, storage, cluster);

    exchangeFleetId(identity, cluster.membership, context.registry());
    join = new JoinSequence(context, identity, storage, cluster, ownership, log, recovery);
    leave = new LeaveSequence(context, storage, cluster, ownership, log, placement);
    reporter = new Reporter(context, storage, cluster, ownership, activity, shardState);
    dispatcher = new PeerRequestDispatcher(context, cluster.authorizer);
    context.registry().checkPeerHandlers();
    context.memoryPlan().checkCapacity();
  }

  boolean hasLiveLease() {
    return lifecycle.isJoined() && storage.lease.isLive();
  }

  /** Returns the empty string until the incarnation has joined. */
  String getLeaseVersion() {
    return lifecycle.isJoined()
        ? LeaseVersion.formatVersion(storage.lease.getPublishedLease())
        : "";
  }

  private static void exchangeFleetId(
      FleetIdentity identity, Membership membership, Registry registry) {
    membership.addStatusListener(status -> identity.adoptIfSmaller(status.getFleetId()));
    registry.addStatusFields(status -> status.setFleetId(identity.getId()));
  }

  private static Lease buildInitialLease(IncarnationContext context, boolean finalized) {
    NodeConfig config = context.config();
    byte[] secret = new byte[SECRET_BYTES];
    context.scope().getRandom().nextBytes(secret);
    LogDescriptor ownLog = LogHost.describeOwnLog(context.incarnation());
    return Lease.newBuilder()
        .setIncarnation(context.incarnation())
        .setProtocolRevision(Releases.PROTOCOL_REVISION)
        .setFormatVersion(finalized ? FormatVersion.FORMAT_2 : 0)
        .setPostponesFinalization(config.postponesFinalization())
        .setNodeId(config.nodeId())
        .setHost(config.peerHost())
        .setPort(config.peerPort())
        .setSecret(ByteString.copyFrom(secret))
        .setAppVersion(config.appVersion())
        .addAllCellTypes(SchemaHistory.listCellTypes(config.schema().getMembersList()))
        .setZone(config.zone())
        .setCellUrl(config.cellUrl())
        .setStartDateSeconds(context.clock().getDateSeconds())
        .addLogs(ownLog)
        .addWrittenLogs(WrittenLog.newBuilder().setLog(ownLog))
        .build();
  }
}
