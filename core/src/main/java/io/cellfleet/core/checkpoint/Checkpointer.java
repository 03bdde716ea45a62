package io.cellfleet.core.checkpoint;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.async.Counters;
import io.cellfleet.core.async.Futures;
import io.cellfleet.core.async.TaskScope;
import io.cellfleet.core.bucket.CorruptObjectException;
import io.cellfleet.core.bucket.DeletionQueue;
import io.cellfleet.core.bucket.Priority;
import io.cellfleet.core.layer.LayerStore;
import io.cellfleet.core.layer.LogRecords;
import io.cellfleet.core.log.CommitLog;
import io.cellfleet.core.memory.MemoryBudget;
import io.cellfleet.core.ownership.OwnedShards;
import io.cellfleet.core.ownership.Shard;
import io.cellfleet.core.ownership.ShardId;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.Layer;
import io.cellfleet.core.proto.LogRecord;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.proto.SplitState;
import io.cellfleet.core.time.ExpiryHorizon;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves a shard's committed changes into a layer, or into the first layers of its two children,
 * while the shard goes on serving. The caller holds the shard exclusively.
 *
 * <p>Invariant: a layer is deleted only after the write that dropped it from the record has
 * succeeded.
 */
public final class Checkpointer {
  private static final Logger logger = LoggerFactory.getLogger(Checkpointer.class);

  private static final int MAX_LAYERS = 3;

  /** A layer is merged with the newer ones once it is at most this many times their size. */
  private static final int SIZE_RATIO = 4;

  private final TaskScope scope;
  private final LayerStore layers;
  private final OwnedShards shards;
  private final CommitLog commitLog;
  private final DeletionQueue deletions;
  private final ExpiryHorizon horizon;
  private final Counters counters;
  private final MemoryBudget memory;

  public Checkpointer(
      TaskScope scope,
      LayerStore layers,
      OwnedShards shards,
      CommitLog commitLog,
      DeletionQueue deletions,
      ExpiryHorizon horizon,
      MemoryBudget memory,
      Counters counters) {
    this.scope = scope;
    this.layers = layers;
    this.shards = shards;
    this.commitLog = commitLog;
    this.deletions = deletions;
    this.horizon = horizon;
    this.memory = memory;
    this.counters = counters;
  }

  /** Checkpoints the shard, and merges its newest layers so that at most three remain. */
  CompletableFuture<Void> checkpointAndCompact(Shard shard) {
    return markIfDamaged(
        shard, writeCheckpoint(shard, isPurgeDue(shard) ? 0 : countRetainedLayers(shard)));
  }

  boolean isPurgeDue(Shard shard) {
    return !shard.isDamaged() && PurgeSchedule.isDue(shard.getRecord().value(), horizon);
  }

  /** Checkpoints the shard without reading any layer, for a caller that is short of time. */
  public CompletableFuture<Void> checkpointWithoutCompaction(Shard shard) {
    return writeCheckpoint(shard, shard.getLayers().size());
  }

  /** Splits the shard. Each child gets a layer of its own, so no layer is ever shared. */
  CompletableFuture<Void> splitShard(Shard shard) {
    long sequence = commitLog.getCommittedSequence();
    OwnershipRecord parent = PurgeSchedule.updateDates(shard, true, horizon);
    CompletableFuture<Void> split =
        mergeChanges(
                shard,
                parent.getLayersList(),
                sequence,
                changes ->
                    Futures.mapAll(
                        shard.getId().getChildren(),
                        child -> writeChildLayer(parent, child, changes, sequence)))
            .thenCompose(children ->
                shards.updateRecord(
                    shard,
                    buildCheckpoint(parent, List.of(), sequence)
                        .setSplitState(SplitState.SPLIT_PENDING)
                        .addAllChildren(children)))
            .thenCompose(pending -> shards.finishSplit(shard, pending))
            .thenRun(() -> {
              deleteLayers(parent.getLayersList());
              counters.increment(Counters.Event.SHARDS_SPLIT);
            });
    return markIfDamaged(shard, split);
  }

  /** Writes the first layer of {@code child}, and returns its first record. */
  private CompletableFuture<OwnershipRecord> writeChildLayer(
      OwnershipRecord parent, ShardId child, List<CellChange> changes, long sequence) {
    return writeLayer(child, parent.getGeneration(), changes)
        .thenApply(layer ->
            buildCheckpoint(parent, layer, sequence)
                .setShard(child.bits())
                .setSplitState(SplitState.NEW_LEAF)
                .build());
  }

  private CompletableFuture<Void> writeCheckpoint(Shard shard, int retainedCount) {
    long sequence = commitLog.getCommittedSequence();
    OwnershipRecord current = PurgeSchedule.updateDates(shard, retainedCount == 0, horizon);
    List<Layer> retained = shard.getLayers().subList(0, retainedCount);
    List<Layer> replaced = shard.getLayers().subList(retainedCount, shard.getLayers().size());
    return mergeChanges(
            shard,
            replaced,
            sequence,
            changes -> writeLayer(shard.getId(), shard.getGeneration(), changes))
        .thenCompose(written ->
            shards.updateRecord(
                shard, buildCheckpoint(current, retained, sequence).addAllLayers(written)))
        .thenAccept(record -> {
          shard.adoptCheckpoint(record);
          deleteLayers(replaced);
          counters.increment(Counters.Event.CHECKPOINTS);
        });
  }

  private static int countRetainedLayers(Shard shard) {
    List<Layer> current = shard.getLayers();

    int retainedCount = current.size();
    long mergedBytes = shard.getUncheckpointedBytes();
    while (retainedCount >= MAX_LAYERS
        || (retainedCount > 0
            && LayerStore.countBytes(current.get(retainedCount - 1)) <= SIZE_RATIO * mergedBytes)) {
      retainedCount--;
      mergedBytes += LayerStore.countBytes(current.get(retainedCount));
    }
    return Math.max(retainedCount, shard.countUnmergeableLayers());
  }

  private static OwnershipRecord.Builder buildCheckpoint(
      OwnershipRecord record, List<Layer> newLayers, long sequence) {
    return record.toBuilder()
        .clearLayers()
        .addAllLayers(newLayers)
        .clearInlineChanges()
        .setCheckpointSequence(sequence);
  }

  /**
   * Passes {@code writer} the merge of {@code sources} and the shard's changes up to {@code
   * sequence}.
   */
  private <T> CompletableFuture<T> mergeChanges(
      Shard shard,
      List<Layer> sources,
      long sequence,
      Function<List<CellChange>, CompletableFuture<T>> writer) {
    Supplier<CompletableFuture<T>> merge =
        () ->
            new ShardContent(sources, shard.listUncheckpointedChanges(sequence))
                .readMerged(
                    scope, layers, shard.getId().getHashRange(), horizon, Priority.CHECKPOINT)
                .thenCompose(writer);
    long sourceBytes = sources.stream().mapToLong(LayerStore::countBytes).sum();
    return sources.isEmpty()
        ? merge.get()
        : memory.getBufferLimiter(sourceBytes).submit(sourceBytes, merge);
  }

  /**
   * Writes those of {@code changes} that are in {@code shard} as one layer, or as none if there is
   * none.
   */
  private CompletableFuture<List<Layer>> writeLayer(
      ShardId shard, long generation, List<CellChange> changes) {
    List<LogRecord> records =
        changes.stream()
            .filter(change -> shard.containsHash(change.getHash()))
            .map(LogRecords::wrapChange)
            .toList();
    return records.isEmpty()
        ? completedFuture(List.of())
        : layers
            .writeIndexed(
                LayerKeys.formatKey(shard, generation, scope.generateId()),
                records,
                Priority.CHECKPOINT)
            .thenApply(List::of);
  }

  private void deleteLayers(List<Layer> unreferenced) {
    unreferenced.forEach(layer -> deletions.add(layer.getKey()));
  }

  private static CompletableFuture<Void> markIfDamaged(
      Shard shard, CompletableFuture<Void> operation) {
    return CorruptObjectException.handleWith(
        operation,
        corruption -> {
          logger.error(
              "Cannot merge the layers of shard {}: {}", shard.getId(), corruption.getMessage());
          shard.markDamaged(corruption);
        });
  }
}
