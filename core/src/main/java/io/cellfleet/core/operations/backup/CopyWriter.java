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
import io.cellfleet.core.shard.checkpoint.PurgeSchedule.Purge;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.keyfile.KeyFileStore;
import io.cellfleet.core.storage.layer.Batches;
import io.cellfleet.core.storage.layer.CheckpointWriter;
import io.cellfleet.core.storage.layer.LayerRewriter;
import io.cellfleet.core.storage.layer.LayerStore;
import io.cellfleet.core.storage.layer.Layers;
import io.cellfleet.core.storage.layer.LogRecords;
import io.cellfleet.core.storage.ownership.OwnershipStore;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.state.CellChanges;
import io.cellfleet.core.storage.state.VersionFloor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes one cut to the target bucket as released shards, which need no recovery. A layer keeps its
 * key and its bytes, unless it may hold a deleted cell. It verifies each block's checksum, and
 * holds a bounded number of layer bytes in memory.
 */
final class CopyWriter {
  private static final Priority PRIORITY = Priority.RESTORE;
  private static final int BATCH_BYTES = 8 << 20;
  private static final long MAX_BUFFERED_BYTES = 96 << 20;
  private static final int MAX_CONCURRENT_BATCHES = 32;

  private final Backup backup;
  private final TaskScope scope;
  private final CopyTarget target;
  private final LayerStore layers;
  private final LayerStore targetLayers;
  private final FileCopier fileCopier;
  private final ExpiryHorizon horizon;
  private final Pacer pacer;
  private final List<ShardImage> cut;
  private final Consumer<Backup.Progress> progressListener;
  private final WeightedSemaphore limiter = new WeightedSemaphore(MAX_BUFFERED_BYTES);

  /** Each rewrite buffers a file between its steps. */
  private final WeightedSemaphore rewriteLimiter = new WeightedSemaphore(MAX_BUFFERED_BYTES);

  /**
   * The files that exist only in the target. A failed attempt deletes these, but none that it has
   * copied: a delayed deletion could remove what the next attempt has copied again.
   */
  private final Set<String> writtenKeys = new LinkedHashSet<>();

  private final KeyCopier keyCopier;

  /** The key entries of each shard's log records and inline changes. */
  private final Map<ShardId, ByteString> laterKeyEntries = new LinkedHashMap<>();

  private Backup.Progress progress;
  private long transferredBytes;
  private @Nullable Throwable firstFailure;

  /** When all idempotency records that the copy omits have expired. */
  private long expiryNanos;

  CopyWriter(Backup backup, CopyTarget target, List<ShardImage> cut) {
    this.backup = backup;
    this.scope = backup.scope();
    this.target = target;
    this.pacer = new Pacer(scope, backup.maxBytesPerSecond());
    this.layers =
        new LayerStore(
            scope,
            backup.target(),
            key -> writtenKeys.contains(key) ? backup.target() : backup.source(),
            Tuning.DEFAULT.blockBytes());
    // This StoreClock never observes a Date header, so the horizon stays 0 and a merge expires no
    // idempotency record.
    this.horizon = new ExpiryHorizon(scope, new StoreClock(scope), _ -> {});
    this.targetLayers =
        new LayerStore(scope, backup.target(), _ -> backup.target(), Tuning.DEFAULT.blockBytes());
    this.fileCopier = new FileCopier(backup, target, this::runLimited);
    this.keyCopier = new KeyCopier(backup, fileCopier, writtenKeys::add);
    this.cut = cut;
    this.expiryNanos = scope.readNanos();
    this.progressListener = backup.progressListener();
    this.progress =
        new Backup.Progress(
            0,
            cut.size(),
            0,
            cut.stream().mapToLong(ShardImage::countBytes).sum(),
            0,
            Duration.ZERO);
  }

  /** Log records are copied first, because those of a node that retires are not retained. */
  CompletableFuture<Backup.Progress> writeCopy() {
    progressListener.accept(progress);
    return Futures.mapAll(
            cut, image -> copyLaterRecords(image).thenApply(record -> Map.entry(image, record)))
        .thenCompose(
            shards -> Futures.mapAll(shards, shard -> copyLayers(shard.getKey(), shard.getValue())))
        .thenApply(CopyWriter::buildShardTree)
        .thenCompose(records -> target.beginReplacement(records).thenApply(_ -> records))
        .exceptionallyCompose(failure ->
            backup
                .target()
                .deleteKeys(List.copyOf(writtenKeys))
                .thenCompose(_ -> CompletableFuture.failedFuture(failure)))
        .thenCompose(records ->
            writeShardTree(records).thenCompose(_ -> target.deleteUnlistedFiles(records)))
        .thenApply(_ ->
            progress.withExpiryDelay(
                Duration.ofNanos(Math.max(0, expiryNanos - scope.readNanos()))));
  }

  /** Returns the shard's record in the copy, so far without the older layers. */
  private CompletableFuture<OwnershipRecord.Builder> copyLaterRecords(ShardImage image) {
    OwnershipRecord.Builder record =
        OwnershipRecord.newBuilder()
            .setShard(image.record().getShard())
            .setGeneration(VersionFloor.getBackupGeneration(image.record().getGeneration()))
            .setFormatVersion(image.record().getFormatVersion())
            .addAllPurgeDatesSeconds(image.record().getPurgeDatesSecondsList())
            .addAllCellPurges(image.record().getCellPurgesList());
    List<ByteString> keyEntries = new ArrayList<>();
    return Futures.flatMapAll(
            Batches.partitionByBytes(
                image.laterRecords(),
                logged -> Math.toIntExact(LogRecords.getChangeBytes(logged)),
                BATCH_BYTES),
            batch ->
                runLimited(
                    LogRecords.sumChangeBytes(batch),
                    () ->
                        mergeRecords(batch, record, keyEntries)
                            .thenCompose(
                                createWriter(record, layers.getMaxFileBytes())::finishRun)))
        .thenApply(written -> {
          laterKeyEntries.put(ShardId.of(image.record()), ByteString.copyFrom(keyEntries));
          return record.addAllLayers(written);
        });
  }

  private CompletableFuture<List<CellChange>> mergeRecords(
      List<LogRecord> batch, OwnershipRecord.Builder record, List<ByteString> keyEntries) {
    return layers
        .resolveReferences(batch, PRIORITY)
        .thenCompose(resolved -> {
          List<CellChange> changes = Lists.transform(resolved, LogRecord::getChange);
          PurgeSchedule.addDates(record, changes, horizon);
          keyEntries.add(KeyFileStore.collectEntries(changes));
          return scope.compute(() -> CellChanges.mergeByCell(changes, 0));
        });
  }

  private CompletableFuture<OwnershipRecord> copyLayers(
      ShardImage image, OwnershipRecord.Builder record) {
    List<Layer> inputs =
        Stream.concat(image.record().getLayersList().stream(), record.getLayersList().stream())
            .toList();
    return purgeLayers(record, inputs)
        .thenCompose(replacements -> {
          List<Layer> purged = Layers.replaceLayers(inputs, replacements);
          record.clearLayers().addAllLayers(purged);
          return CompletableFuture.allOf(
              Futures.runAll(purged, this::copyLayer),
              backup
                  .target()
                  .deleteKeys(
                      replacements.keySet().stream().filter(writtenKeys::contains).toList()));
        })
        .thenCombine(
            copyKeys(image, record),
            (_, _) -> {
              progress = progress.addShard(image.countBytes(), transferredBytes);
              progressListener.accept(progress);
              return record.build();
            });
  }

  /**
   * No node purges a backup, so every deletion is purged here, whatever its date. The rewrite also
   * gives new keys to the layers that an interrupted backup may still delete.
   */
  private CompletableFuture<Map<String, List<Layer>>> purgeLayers(
      OwnershipRecord.Builder record, List<Layer> inputs) {
    Purge purge = Purge.select(record, Long.MAX_VALUE);
    boolean rewritesAll =
        purge.coversAllCells()
            || inputs.stream().anyMatch(layer -> target.mayBeDeleted(layer.getKey()));
    if (!rewritesAll && purge.hashes().isEmpty()) {
      return completedFuture(Map.of());
    }
    var rewriter =
        new LayerRewriter(
            layers,
            horizon.getDateSeconds(),
            PRIORITY,
            this::runLimited,
            () -> false,
            this::removeDeletedResults);
    Range<Long> hashes = new ShardId(record.getShard()).getHashRange();
    LongFunction<CheckpointWriter> writers = fileBytes -> createWriter(record, fileBytes);
    return rewriteLimiter.submit(
        Math.min(Layers.sumBytes(inputs), layers.getMaxFileBytes()),
        () ->
            rewritesAll
                ? rewriter.mergeLayers(inputs, hashes, writers)
                : rewriter.purgeCells(inputs, hashes, purge.hashes(), writers));
  }

  private CompletableFuture<Void> copyLayer(Layer layer) {
    return writtenKeys.contains(layer.getKey())
        ? completedFuture(null)
        : fileCopier.copyFile(
            new FileCopier.SourceFile(
                layer.getKey(),
                LayerStore.countBytes(layer),
                () -> layers.readVerifiedObject(layer, PRIORITY).thenApply(Optional::of),
                () -> targetLayers.readVerifiedObject(layer, PRIORITY)));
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

  private <T> CompletableFuture<T> runLimited(long bytes, Supplier<CompletableFuture<T>> copy) {
    return limiter.submit(
        Math.max(bytes, MAX_BUFFERED_BYTES / MAX_CONCURRENT_BATCHES),
        () -> {
          if (firstFailure != null) {
            return CompletableFuture.failedFuture(firstFailure);
          }
          return pacer
              .acquireUnits(bytes)
              .thenCompose(_ -> {
                transferredBytes += bytes;
                return copy.get();
              })
              .whenComplete((_, failure) -> {
                if (firstFailure == null) {
                  firstFailure = failure;
                }
              });
        });
  }

  private CheckpointWriter createWriter(OwnershipRecord.Builder record, long fileBytes) {
    return new CheckpointWriter(
        layers, record, record.getGeneration(), fileBytes, PRIORITY, writtenKeys::add);
  }

  /** Returns {@code leaves} and their ancestors, with the root last. */
  private static List<OwnershipRecord> buildShardTree(List<OwnershipRecord> leaves) {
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
    return Stream.concat(records.values().stream(), Stream.of(root)).toList();
  }

  private CompletableFuture<Void> writeShardTree(List<OwnershipRecord> records) {
    return Futures.runAll(records.subList(0, records.size() - 1), this::createRecord)
        .thenCompose(_ -> createRecord(records.getLast()));
  }

  private CompletableFuture<Void> createRecord(OwnershipRecord record) {
    String key = OwnershipStore.getKey(ShardId.of(record));
    return target.writeObject(
        key,
        record.toBuilder().setWriteId(scope.getRandom().nextLong()).build(),
        OwnershipRecord.parser());
  }
}
