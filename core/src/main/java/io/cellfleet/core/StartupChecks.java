package io.cellfleet.core;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.config.NodeConfig;
import io.cellfleet.core.cluster.membership.ApplicationCheck;
import io.cellfleet.core.operations.backup.BackupRequestStore;
import io.cellfleet.core.operations.version.StartupVersionCheck;
import io.cellfleet.core.spi.CellExecutor;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.BucketProbe;
import io.cellfleet.core.storage.fleet.FleetIdStore;
import io.cellfleet.core.storage.fleet.FleetTokens;
import io.cellfleet.core.storage.lease.LeaseStore;
import io.cellfleet.core.storage.ownership.OwnershipStore;
import io.cellfleet.core.storage.schema.RunningVersionCheck;
import io.cellfleet.core.storage.schema.SchemaHistory;
import io.cellfleet.core.storage.schema.SchemaStore;
import io.cellfleet.core.storage.settings.OriginStore;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Decides whether a process may join the fleet of a bucket, and initializes an empty bucket. It
 * runs once, on the event loop, before the process writes its first lease.
 */
final class StartupChecks {
  private final TaskScope scope;
  private final Bucket bucket;
  private final LeaseStore leases;
  private final NodeConfig config;
  private final CellExecutor executor;

  StartupChecks(
      TaskScope scope, Bucket bucket, LeaseStore leases, NodeConfig config, CellExecutor executor) {
    this.scope = scope;
    this.bucket = bucket;
    this.leases = leases;
    this.config = config;
    this.executor = executor;
  }

  /** Completes with whether the fleet is finalized, or fails with the reason for a refusal. */
  CompletableFuture<Boolean> checkBucket(FleetTokens tokens) {
    var origins = new OriginStore(scope, bucket);
    // This check comes first, so that the node writes nothing to a mistyped prefix or a copy.
    return new FleetIdStore(bucket)
        .checkTokens(tokens, origins)
        .thenCompose(storedId -> checkStoreAndFleet(() -> recordOrigin(origins, storedId)));
  }

  /** It precedes the first lease, beside which absent settings would count as deleted. */
  private CompletableFuture<?> recordOrigin(
      OriginStore origins, Optional<FleetIdStore.StoredId> storedId) {
    if (bucket.getLocation().isEmpty()) {
      return completedFuture(null);
    }
    return origins
        .createIfAbsent()
        .thenCompose(origin ->
            storedId.isEmpty()
                ? completedFuture(null)
                : new FleetIdStore(bucket).addOrigin(storedId.get().record(), origin));
  }

  private CompletableFuture<Boolean> checkStoreAndFleet(
      Supplier<CompletableFuture<?>> originRecorder) {
    // Start these checks now, concurrently with BucketProbe, which takes more round trips than they
    // do.
    List<String> cellTypes = SchemaHistory.listCellTypes(config.schema().getMembersList());
    var applicationCheck = new ApplicationCheck(leases, cellTypes);
    var versionCheck =
        new RunningVersionCheck(config.appVersion(), applicationCheck::listAppVersions);
    // The root is created before any lease, so a missing root beside a lease is damage, not a new
    // fleet.
    CompletableFuture<Boolean> initialized = leases.containsAnyLease();
    var clusterVersion = new StartupVersionCheck(scope, bucket, config);
    CompletableFuture<Boolean> existingFleetFinalized =
        initialized.thenCompose(
            exists -> exists ? clusterVersion.checkExistingFleet() : completedFuture(false));
    CompletableFuture<Void> compatible =
        new SchemaStore(scope, bucket, config.schema(), executor)
            .recordSchema(
                versionCheck,
                CompletableFuture.allOf(
                    new BackupRequestStore(scope, bucket).checkCopyComplete(),
                    applicationCheck.checkFleet(),
                    existingFleetFinalized));
    var probe = new BucketProbe(bucket, scope.generateId());
    CompletableFuture<?> deletionPermitted = probe.checkDeletion();
    return probe
        .checkBucket()
        .thenAccept(probeKey -> scope.spawn(bucket.deleteKeys(List.of(probeKey))))
        .thenCompose(_ -> deletionPermitted)
        .thenCompose(_ -> compatible)
        .thenCompose(_ -> originRecorder.get())
        .thenCompose(_ -> initialized)
        .thenCompose(exists ->
            exists
                ? existingFleetFinalized
                : new OwnershipStore(scope, bucket)
                    .createRoot()
                    .thenCombine(clusterVersion.initializeNewFleet(), (_, result) -> result));
  }
}
