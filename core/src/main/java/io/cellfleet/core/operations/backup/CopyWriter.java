package io.cellfleet.core.operations.backup;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.protobuf.ByteString;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.Pacer;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.async.WeightedSemaphore;
import io.cellfleet.core.base.config.Tuning;
import io.cellfleet.core.base.time.ExpiryHorizon;
import io.cellfleet.core.base.time.StoreClock;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.Layer;
import io.cellfleet.core.proto.LogRecord;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.proto.SplitState;
import io.cellfleet.core.shard.checkpoint.PurgeSchedule;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.keyfile.KeyFileStore;
import io.cellfleet.core.storage.layer.Batches;
import io.cellfleet.core.storage.layer.LayerStore;
import io.cellfleet.core.storage.layer.LogRecords;
import io.cellfleet.core.storage.layer.ShardContent;
import io.cellfleet.core.storage.ownership.LayerKeys;
import io.cellfleet.core.storage.ownership.OwnershipStore;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.state.CellChanges;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes one cut to the target bucket as released shards, which need no recovery. It verifies each
 * block's checksum, and holds a bounded number of layer bytes in memory.
 */
final class CopyWriter {
  private static final Priority PRIORITY = Priority.RESTORE;
  private static final int BATCH_BYTES = 8 << 20;
  private static final long MAX_BUFFERED_BYTES = 96 << 20;
  private static final int MAX_CONCURRENT_BATCHES = 32;

  private final Backup backup;
  private final TaskScope scope;
  private final Bucket target;
  private final LayerStore sourceLayers;
  private final LayerStore targetLayers;
  private final ExpiryHorizon horizon;
  private final Pacer pacer;
  private final List<ShardImage> cut;
  private final Consumer<Backup.Progress> progressListener;
  private final WeightedSemaphore limiter = new WeightedSemaphore(MAX_BUFFERED_BYTES);
  private final List<String> writtenKeys = new ArrayList<>();
  private final KeyCopier keyCopier;

  /** The key entries of each shard's log records and inline changes. */
  private final Map<ShardId, ByteString> laterKeyEntries = new LinkedHashMap<>();

  private Backup.Progress progress;
  private @Nullable Throwable firstFailure;

  /** When all idempotency records that the copy omits have expired. */
  private long expiryNanos;

  CopyWriter(Backup backup, List<ShardImage> cut) {
    this.backup = backup;
    this.scope = backup.scope();
    this.target = backup.target();
    this.pacer = new Pacer(scope, backup.maxBytesPerSecond());
    this.sourceLayers = new LayerStore(scope, backup.source(), Tuning.DEFAULT.blockBytes());
    this.targetLayers = new LayerStore(scope, target, Tuning.DEFAULT.blockBytes());
    // This StoreClock never observes a Date header, so the horizon stays 0 and a merge expires no
    // idempotency record.
    this.horizon = new ExpiryHorizon(scope, new StoreClock(scope), _ -> {});
    this.keyCopier = new KeyCopier(backup, this::runLimited, writtenKeys::add);
    this.cut = cut;
    this.expiryNanos = scope.readNanos();
    this.progressListener = backup.progressListener();
    this.progress =
        new Backup.Progress(
            0, cut.size(), 0, cut.stream().mapToLong(ShardImage::countBytes).sum(), Duration.ZERO);
  }

  /**
   * Log records are copied first, because those of a node that retires are not retained. No
   * ownership record is written unless {@code targetCheck} succeeds after the last layer.
   */
  CompletableFuture<Backup.Progress> writeCopy(Supplier<CompletableFuture<Void>> targetCheck) {
    progressListener.accept(progress);
    return Futures.mapAll(
            cut, image -> copyLaterRecords(image).thenApply(record -> Map.entry(image, record)))
        .thenCompose(
            shards -> Futures.mapAll(shards, shard -> copyLayers(shard.getKey(), shard.getValue())))
        .thenCompose(leaves -> targetCheck.get().thenApply(_ -> leaves))
        .exceptionallyCompose(failure ->
            target
                .deleteKeys(writtenKeys)
                .thenCompose(_ -> CompletableFuture.failedFuture(failure)))
        .thenCompose(this::writeShardTree)
        .thenApply(_ ->
            progress.withExpiryDelay(
                Duration.ofNanos(Math.max(0, expiryNanos - scope.readNanos()))));
  }

  /** Returns the shard's record in the copy, so far without the older layers. */
  private CompletableFuture<OwnershipRecord.Builder> copyLaterRecords(ShardImage image) {
    OwnershipRecord.Builder record =
        OwnershipRecord.newBuilder()
            .setShard(image.record().getShard())
            .setGeneration(image.record().getGeneration())
            .setFormatVersion(image.record().getFormatVersion())
            .addAllPurgeDatesSeconds(image.record().getPurgeDatesSecondsList());
    List<ByteString> keyEntries = new ArrayList<>();
    return Futures.flatMapAll(
            Batches.partitionByBytes(
                image.laterRecords(),
                logged -> Math.toIntExact(LogRecords.getChangeBytes(logged)),
                BATCH_BYTES),
            batch ->
                copyBatch(
                    record,
                    LogRecords.sumChangeBytes(batch),
                    () -> mergeRecords(batch, record, keyEntries)))
        .thenApply(layers -> {
          laterKeyEntries.put(ShardId.of(image.record()), ByteString.copyFrom(keyEntries));
          return record.addAllLayers(layers);
        });
  }

  private CompletableFuture<List<CellChange>> mergeRecords(
      List<LogRecord> batch, OwnershipRecord.Builder record, List<ByteString> keyEntries) {
    return sourceLayers
        .resolveReferences(batch, PRIORITY)
        .thenCompose(resolved -> {
          List<CellChange> changes = Lists.transform(resolved, LogRecord::getChange);
          PurgeSchedule.addDates(record, changes, horizon);
          keyEntries.add(KeyFileStore.collectEntries(changes));
          return scope.compute(() -> CellChanges.mergeByCell(changes, 0));
        });
  }

  /**
   * No node purges a backup. So if the shard has a deletion, the layers that {@link
   * #copyLaterRecords} has written are merged with the older ones, and then deleted.
   */
  private CompletableFuture<OwnershipRecord> copyLayers(
      ShardImage image, OwnershipRecord.Builder record) {
    List<Layer> olderLayers = image.record().getLayersList();
    List<Layer> newerLayers = List.copyOf(record.getLayersList());
    boolean hasDeletion = record.getPurgeDatesSecondsCount() > 0;
    List<Layer> mergedLayers = hasDeletion ? newerLayers : List.of();
    List<Layer> retainedLayers = hasDeletion ? List.of() : newerLayers;
    var content =
        new ShardContent(
            Stream.concat(olderLayers.stream(), mergedLayers.stream()).toList(), List.of());
    return Futures.flatMapAll(
            content.splitRange(ShardId.of(image.record()).getHashRange(), BATCH_BYTES),
            range ->
                copyBatch(
                    record,
                    LayerStore.countBytes(content.layers(), range),
                    () ->
                        readMerged(olderLayers, mergedLayers, range)
                            .thenCompose(changes ->
                                hasDeletion
                                    ? removeDeletedResults(changes)
                                    : completedFuture(changes))))
        .thenCompose(layers ->
            target.deleteKeys(Lists.transform(mergedLayers, Layer::getKey)).thenApply(_ -> layers))
        .thenCombine(copyKeys(image, record), (layers, _) -> layers)
        .thenApply(layers -> {
          progress = progress.addShard(image.countBytes());
          progressListener.accept(progress);
          return record.clearLayers().addAllLayers(layers).addAllLayers(retainedLayers).build();
        });
  }

  private CompletableFuture<Void> copyKeys(ShardImage image, OwnershipRecord.Builder record) {
    ShardId shard = ShardId.of(image.record());
    return keyCopier
        .copyKeys(shard, image.record().getKeys(), requireNonNull(laterKeyEntries.remove(shard)))
        .thenAccept(keys -> {
          if (keys.getSerializedSize() > 0) {
            record.setKeys(keys);
          }
        });
  }

  /** {@code olderLayers} are in the source, and {@code newerLayers} in the target. */
  private CompletableFuture<List<CellChange>> readMerged(
      List<Layer> olderLayers, List<Layer> newerLayers, Range<Long> hashes) {
    return new ShardContent(newerLayers, List.of())
        .readMerged(scope, targetLayers, hashes, horizon, PRIORITY)
        .thenCompose(newer ->
            new ShardContent(olderLayers, newer)
                .readMerged(scope, sourceLayers, hashes, horizon, PRIORITY));
  }

  private CompletableFuture<List<CellChange>> removeDeletedResults(List<CellChange> changes) {
    long horizonDateSeconds =
        Math.max(0, backup.source().getEarliestSeconds() - ExpiryHorizon.RETENTION.toSeconds());
    return scope
        .compute(() -> DeletedResults.removeResults(changes, horizonDateSeconds))
        .thenApply(results -> {
          expiryNanos = Math.max(expiryNanos, scope.readNanos() + results.expiryDelay().toNanos());
          return results.remainingChanges();
        });
  }

  private CompletableFuture<List<Layer>> copyBatch(
      OwnershipRecord.Builder record,
      long bytes,
      Supplier<CompletableFuture<List<CellChange>>> reader) {
    return runLimited(
        bytes, () -> reader.get().thenCompose(changes -> writeLayer(record, changes)));
  }

  private <T> CompletableFuture<T> runLimited(long bytes, Supplier<CompletableFuture<T>> copy) {
    return limiter.submit(
        Math.max(bytes, MAX_BUFFERED_BYTES / MAX_CONCURRENT_BATCHES),
        () -> {
          if (firstFailure != null) {
            return CompletableFuture.failedFuture(firstFailure);
          }
          return pacer
              .acquireUnits(bytes)
              .thenCompose(_ -> copy.get())
              .whenComplete((_, failure) -> {
                if (firstFailure == null) {
                  firstFailure = failure;
                }
              });
        });
  }

  private CompletableFuture<List<Layer>> writeLayer(
      OwnershipRecord.Builder record, List<CellChange> changes) {
    if (changes.isEmpty()) {
      return completedFuture(List.of());
    }
    String key =
        LayerKeys.formatKey(
            new ShardId(record.getShard()), record.getGeneration(), scope.generateId());
    writtenKeys.add(key);
    return targetLayers
        .writeIndexed(key, changes.stream().map(LogRecords::wrapChange).toList(), PRIORITY)
        .thenApply(List::of);
  }

  private CompletableFuture<Void> writeShardTree(List<OwnershipRecord> leaves) {
    Map<ShardId, OwnershipRecord> records = new LinkedHashMap<>();
    for (OwnershipRecord leaf : leaves) {
      ShardId shard = ShardId.of(leaf);
      records.put(shard, leaf);
      while (!shard.equals(ShardId.ROOT)) {
        shard = shard.getParent();
        records.putIfAbsent(
            shard,
            OwnershipRecord.newBuilder()
                .setShard(shard.bits())
                .setGeneration(1)
                .setSplitState(SplitState.SPLIT_COMPLETE)
                .build());
      }
    }
    OwnershipRecord root = requireNonNull(records.remove(ShardId.ROOT));
    return Futures.runAll(records.values(), this::createRecord)
        .thenCompose(_ -> createRecord(root));
  }

  private CompletableFuture<Void> createRecord(OwnershipRecord record) {
    String key = OwnershipStore.getKey(ShardId.of(record));
    return backup.createExclusively(key, record, OwnershipRecord.parser());
  }
}
