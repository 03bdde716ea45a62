package io.cellfleet.cli.repair;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.cellfleet.cli.CommandException;
import io.cellfleet.cli.inspection.BucketConnection;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.config.Tuning;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.FleetSettings;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LogRecord;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.bucket.Versioned;
import io.cellfleet.core.storage.layer.LayerStore;
import io.cellfleet.core.storage.lease.LeaseStore;
import io.cellfleet.core.storage.ownership.LayerKeys;
import io.cellfleet.core.storage.ownership.OwnershipStore;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.settings.SettingsStore;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The stores of one bucket. They belong to its event loop, so use them within {@link #await}. */
record RepairBucket(
    BucketConnection connection,
    TaskScope scope,
    Bucket bucket,
    LeaseStore leases,
    OwnershipStore ownership,
    LayerStore layers) {
  static final Priority PRIORITY = Priority.RECOVERY;

  static RepairBucket open(BucketConnection connection) {
    return connection.callBucket((scope, bucket) ->
        completedFuture(
            new RepairBucket(
                connection,
                scope,
                bucket,
                new LeaseStore(scope, bucket),
                new OwnershipStore(scope, bucket),
                new LayerStore(scope, bucket, Tuning.DEFAULT.blockBytes()))));
  }

  <T> T await(Supplier<CompletableFuture<T>> operation) {
    return connection.callBucket((_, _) -> operation.get());
  }

  /** Returns the bytes of the object {@code key}, without verifying them. */
  Optional<StoreResult.Found> findObject(String key) {
    return switch (connection.sendRequest(new StoreRequest.Get(key)).result()) {
      case StoreResult.Found found -> Optional.of(found);
      case StoreResult.NotFound _ -> Optional.empty();
      case StoreResult other ->
          throw new CommandException("cannot read key=%s: %s".formatted(key, other));
    };
  }

  /** Like {@link #findObject}, with no bytes for a missing object. */
  ByteString readBody(String key) {
    return findObject(key).map(StoreResult.Found::body).orElse(ByteString.EMPTY);
  }

  FleetSettings readSettings() {
    return await(new SettingsStore(scope, bucket)::readSettings);
  }

  /** Returns the layers that start in {@code shard}, published or not. */
  List<String> listLayerKeys(ShardId shard) {
    return await(() -> bucket.listKeys(LayerKeys.getPrefix(shard), "", PRIORITY)).stream()
        .filter(key -> LayerKeys.startsInShard(key, shard))
        .toList();
  }

  Versioned<Lease> readLease(String incarnation) {
    return await(
        () -> leases.verifyVersion(incarnation, leases.readLease(incarnation, PRIORITY), PRIORITY));
  }

  /** Reads the large change that {@code record} references. */
  CellChange readChange(LogRecord record) {
    return await(() -> layers.resolveReferences(List.of(record), PRIORITY)).getFirst().getChange();
  }

  List<String> listIncarnations() {
    return await(() -> leases.listIncarnations(PRIORITY));
  }

  List<Lease> readLiveLeases() {
    return await(() -> leases.listIncarnations(PRIORITY).thenCompose(leases::readLiveLeases));
  }

  void deleteObjects(List<String> keys) {
    await(() -> bucket.deleteKeys(keys));
  }
}
