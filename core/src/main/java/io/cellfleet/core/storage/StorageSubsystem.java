package io.cellfleet.core.storage;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.lifecycle.IncarnationContext;
import io.cellfleet.core.base.lifecycle.Lifecycle;
import io.cellfleet.core.base.lifecycle.NodeState;
import io.cellfleet.core.base.lifecycle.Registry;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.spi.ObjectStore;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.DeletionQueue;
import io.cellfleet.core.storage.history.RetainedFiles;
import io.cellfleet.core.storage.layer.IndexCache;
import io.cellfleet.core.storage.layer.LayerStore;
import io.cellfleet.core.storage.lease.LeaseKeeper;
import io.cellfleet.core.storage.lease.LeaseStore;
import io.cellfleet.core.storage.ownership.OwnershipStore;
import io.cellfleet.core.storage.ownership.ShardFiles;
import io.cellfleet.core.storage.settings.SettingsPoller;
import io.cellfleet.core.storage.settings.SettingsStore;

/** An incarnation's access to the bucket, and its lease. */
public final class StorageSubsystem {
  private static final long MIN_INDEX_CACHE_BYTES = 4 << 20;

  public final Bucket bucket;
  public final IndexCache indexes;
  public final LayerStore layers;
  public final LeaseStore leases;
  public final OwnershipStore ownershipRecords;
  public final LeaseKeeper lease;
  public final DeletionQueue deletions;
  public final ShardFiles shardFiles;
  public final SettingsPoller settings;

  public StorageSubsystem(
      IncarnationContext context, ObjectStore store, Lease initialLease, String bucketLocation) {
    TaskScope scope = context.scope();
    Lifecycle lifecycle = context.lifecycle();
    bucket = new Bucket(scope, store, context.clock(), context.counters(), bucketLocation);
    indexes =
        new IndexCache(Math.max(MIN_INDEX_CACHE_BYTES, context.config().memoryLimitBytes() / 16));
    layers = new LayerStore(scope, bucket, context.config().tuning().blockBytes(), indexes);
    leases = new LeaseStore(scope, bucket);
    ownershipRecords = new OwnershipStore(scope, bucket);
    lease = new LeaseKeeper(scope, leases, initialLease, lifecycle::endIncarnation);
    deletions = new DeletionQueue(scope, context.clock(), bucket);
    shardFiles = new ShardFiles(deletions);
    settings = new SettingsPoller(scope, new SettingsStore(scope, bucket));
    deletions.setLayerFilter(
        new RetainedFiles(scope, bucket, settings, deletions::enqueueUnreferenced)
            ::requestDeletion);

    lifecycle.runAfterJoin(deletions::startTimers);
    lifecycle.runAfterJoin(settings::startTimers);
    lifecycle.addUnreadyCondition(NodeState.LEASE_LAPSED, () -> !lease.isLive());

    Registry registry = context.registry();
    registry.addStatusFields(status ->
        status
            .setLeaseWriteId(lease.getPublishedLease().getWriteId())
            .setLeaseExtensionMillis(lease.getPublishedLease().getExtensionMillis()));
    registry.addGauge(
        "lease_age_milliseconds",
        () -> lifecycle.getReportedState() == NodeState.STARTING ? 0 : lease.getAge().toMillis());
    registry.addGauge(
        "lease_extension_milliseconds", () -> lease.getPublishedLease().getExtensionMillis());
  }
}
