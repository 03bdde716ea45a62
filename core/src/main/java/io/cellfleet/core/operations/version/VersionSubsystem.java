package io.cellfleet.core.operations.version;

import io.cellfleet.core.base.lifecycle.IncarnationContext;
import io.cellfleet.core.base.lifecycle.Registry;
import io.cellfleet.core.cluster.ClusterSubsystem;
import io.cellfleet.core.cluster.membership.Membership;
import io.cellfleet.core.log.LogSubsystem;
import io.cellfleet.core.shard.ownership.OwnedShards;
import io.cellfleet.core.shard.ownership.OwnershipSubsystem;
import io.cellfleet.core.shard.recovery.RecoverySubsystem;
import io.cellfleet.core.storage.StorageSubsystem;
import io.cellfleet.core.storage.bucket.FormatVersion;
import io.cellfleet.core.storage.lease.LeaseKeeper;

/** A node's part in finalizing the cluster version. */
public final class VersionSubsystem {
  public final Finalizer finalizer;

  public VersionSubsystem(
      IncarnationContext context,
      StorageSubsystem storage,
      ClusterSubsystem cluster,
      OwnershipSubsystem ownership,
      LogSubsystem log,
      RecoverySubsystem recovery) {
    LeaseKeeper lease = storage.lease;
    Membership membership = cluster.membership;
    OwnedShards shards = ownership.shards;
    var fencer = new OlderNodeFencer(context.scope(), membership, recovery.logRecovery);
    var upgrader =
        new FormatUpgrader(context.scope(), lease, membership, cluster.statuses, log.host, shards);
    var store = new FinalizationStore(storage.bucket, context.config());
    finalizer =
        new Finalizer(
            context.scope(),
            context.clock(),
            lease,
            membership,
            store,
            upgrader,
            new ShardFormatCheck(storage.ownershipRecords, shards));

    context.lifecycle().runAfterJoin(fencer::startTimers);
    context.lifecycle().runAfterJoin(upgrader::startTimers);
    context.lifecycle().runAfterJoin(finalizer::startTimers);

    Registry registry = context.registry();
    registry.addStatusFields(
        status -> status.setFormatVersion(lease.getPublishedLease().getFormatVersion()));
    registry.addDescriptionFields(node -> node.setClusterVersion(finalizer.buildStatus()));
    registry.addGauge("cluster_version", () -> FormatVersion.getVersion(lease.getPublishedLease()));
    registry.addGauge(
        "format_1_shards", () -> shards.sumOverShards(shard -> shard.usesFormat2() ? 0 : 1));
  }
}
