package io.cellfleet.core.shard.checkpoint;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import io.cellfleet.core.base.async.Counters;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.PendingList;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.time.ExpiryHorizon;
import io.cellfleet.core.log.CommitLog;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.Layer;
import io.cellfleet.core.proto.LogRecord;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.proto.SplitState;
import io.cellfleet.core.proto.StoredKeys;
import io.cellfleet.core.shard.keys.KeyCheckpointer;
import io.cellfleet.core.shard.keys.KeyCheckpointer.KeyUpdate;
import io.cellfleet.core.shard.memory.MemoryBudget;
import io.cellfleet.core.shard.ownership.OwnedShards;
import io.cellfleet.core.shard.ownership.Shard;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.DeletionQueue;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.layer.LayerStore;
import io.cellfleet.core.storage.layer.LogRecords;
import io.cellfleet.core.storage.layer.ShardContent;
import io.cellfleet.core.storage.ownership.LayerKeys;
import io.cellfleet.core.storage.ownership.ShardId;
import java.util.ArrayList;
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
  private final KeyCheckpointer keys;

  /** The compactions and splits that have not yet sent their ownership record. */
  private final PendingList<CompletableFuture<Boolean>> merges = new PendingList<>();

  public Checkpointer(
      TaskScope scope,
      LayerStore layers,
      OwnedShards shards,
      CommitLog commitLog,
      DeletionQueue deletions,
      ExpiryHorizon horizon,
      MemoryBudget memory,
      KeyCheckpointer keys,
      Counters counters) {
    this.scope = scope;
    this.layers = layers;
    this.shards = shards;
    this.commitLog = commitLog;
    this.deletions = deletions;
    this.horizon = horizon;
    this.memory = memory;
    this.keys = keys;
    this.counters = counters;
  }

  /** Checkpoints the shard, and merges its newest layers so that at most three remain. */
  CompletableFuture<Void> checkpointAndCompact(Shard shard) {
    return markIfDamaged(
        shard, writeCheckpoint(shard, isPurgeDue(shard) ? 0 : countRetainedLayers(shard)));
  }

  /**
   * Frees the shard of each compaction and split that has not yet sent its ownership record, so
   * that a drain need not wait for it. Its layers are deleted once they have been written.
   */
  void abandonMerges() {
    merges.listElements().forEach(finished -> finished.complete(false));
  }

  /** Returns whether a checkpoint has work even if the shard has not changed. */
  boolean isMaintenanceDue(Shard shard) {
    return isPurgeDue(shard) || keys.isCheckpointDue(shard);
  }

  private boolean isPurgeDue(Shard shard) {
    return !shard.isDamaged() && PurgeSchedule.isDue(shard.getRecord().value(), horizon);
  }

  /** Checkpoints the shard without reading any layer, for a caller that is short of time. */
  public CompletableFuture<Void> checkpointWithoutCompaction(Shard shard) {
    return writeCheckpoint(shard, shard.getLayers().size());
  }

  /**
   * Splits the shard, merging about {@code rangeBytes} of its layers at a time. Each child gets
   * layers of its own, so only key files are shared.
   */
  CompletableFuture<Void> splitShard(Shard shard, long rangeBytes) {
    long sequence = commitLog.getCommittedSequence();
    OwnershipRecord parent = PurgeSchedule.updateDates(shard, true, horizon);
    var content =
        new ShardContent(parent.getLayersList(), shard.listUncheckpointedChanges(sequence));
    List<OwnershipRecord.Builder> children =
        shard.getId().getChildren().stream()
            .map(child ->
                buildCheckpoint(parent, List.of(), sequence)
                    .setShard(child.bits())
                    .setSplitState(SplitState.NEW_LEAF))
            .toList();
    long changeBytes = shard.getUncheckpointedBytes();
    var finished = new CompletableFuture<Boolean>();
    CompletableFuture<KeyUpdate> keyUpdate = keys.prepareUpdate(shard, content.laterChanges());
    CompletableFuture<Void> written =
        keyUpdate.thenAccept(update ->
            children.forEach(child ->
                setKeys(child, keys.selectChild(shard, update, new ShardId(child.getShard())))));
    for (Range<Long> range : content.splitRange(shard.getId().getHashRange(), rangeBytes)) {
      written =
          written.thenCompose(_ ->
              mergeChanges(
                  content,
                  range,
                  changeBytes,
                  finished,
                  changes -> addChildLayers(children, changes)));
    }
    Supplier<CompletableFuture<Void>> publish =
        () ->
            shards
                .updateRecord(
                    shard,
                    buildCheckpoint(parent, List.of(), sequence)
                        .clearKeys()
                        .setSplitState(SplitState.SPLIT_PENDING)
                        .addAllChildren(Lists.transform(children, OwnershipRecord.Builder::build)))
                .thenCompose(pending -> shards.finishSplit(shard, pending))
                .thenRun(() -> {
                  deleteLayers(parent.getLayersList());
                  keys.deleteDroppedRuns(keyUpdate.resultNow());
                  counters.increment(Counters.Event.SHARDS_SPLIT);
                });
    return markIfDamaged(
        shard,
        awaitMerge(
                written,
                finished,
                () -> children.forEach(child -> deleteLayers(child.getLayersList())))
            .thenCompose(complete -> complete ? publish.get() : completedFuture(null)));
  }

  private CompletableFuture<Void> addChildLayers(
      List<OwnershipRecord.Builder> children, List<CellChange> changes) {
    return Futures.runAll(
        children,
        child ->
            writeLayer(new ShardId(child.getShard()), child.getGeneration(), changes)
                .thenAccept(child::addAllLayers));
  }

  private CompletableFuture<Void> writeCheckpoint(Shard shard, int retainedCount) {
    long sequence = commitLog.getCommittedSequence();
    OwnershipRecord current = PurgeSchedule.updateDates(shard, retainedCount == 0, horizon);
    List<Layer> retained = shard.getLayers().subList(0, retainedCount);
    List<Layer> replaced = shard.getLayers().subList(retainedCount, shard.getLayers().size());
    var finished = new CompletableFuture<Boolean>();
    List<Layer> newLayers = new ArrayList<>();
    var content = new ShardContent(replaced, shard.listUncheckpointedChanges(sequence));
    CompletableFuture<KeyUpdate> keyUpdate = keys.prepareUpdate(shard, content.laterChanges());
    CompletableFuture<Void> layersWritten =
        mergeChanges(
            content,
            shard.getId().getHashRange(),
            shard.getUncheckpointedBytes(),
            finished,
            changes ->
                writeLayer(shard.getId(), shard.getGeneration(), changes)
                    .thenAccept(newLayers::addAll));
    CompletableFuture<Void> written = CompletableFuture.allOf(layersWritten, keyUpdate);
    Supplier<CompletableFuture<Void>> publish =
        () ->
            shards
                .updateRecord(
                    shard,
                    setKeys(
                            buildCheckpoint(current, retained, sequence),
                            keyUpdate.resultNow().keys())
                        .addAllLayers(newLayers))
                .thenAccept(record -> {
                  shard.adoptCheckpoint(record);
                  deleteLayers(replaced);
                  keys.deleteDroppedRuns(keyUpdate.resultNow());
                  counters.increment(Counters.Event.CHECKPOINTS);
                });
    // A checkpoint that merges no layer is not registered in merges: if abandonMerges cancelled it,
    // the drain would have to write the same changes again.
    return replaced.isEmpty()
        ? written.thenCompose(_ -> publish.get())
        : awaitMerge(written, finished, () -> deleteLayers(newLayers))
            .thenCompose(complete -> complete ? publish.get() : completedFuture(null));
  }

  /**
   * Completes {@code finished} with true once the layers are {@code written}, or with false if the
   * merge is abandoned first. Runs {@code discard} for layers that no record will reference.
   */
  private CompletableFuture<Boolean> awaitMerge(
      CompletableFuture<Void> written, CompletableFuture<Boolean> finished, Runnable discard) {
    var entry = merges.add(finished);
    var _ =
        written.whenComplete((_, failure) -> {
          entry.remove();
          if (failure != null) {
            finished.completeExceptionally(failure);
          }
          if (!finished.complete(true)) {
            discard.run();
          }
        });
    return finished;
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

  /** A record of format 1 gets no such field. */
  private static OwnershipRecord.Builder setKeys(OwnershipRecord.Builder record, StoredKeys keys) {
    return keys.getSerializedSize() == 0 ? record.clearKeys() : record.setKeys(keys);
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
   * Passes {@code writer} the merged cells of {@code content} that are in {@code hashes}, unless
   * the merge has {@code finished} early. {@code changeBytes} is the size of its later changes.
   */
  private CompletableFuture<Void> mergeChanges(
      ShardContent content,
      Range<Long> hashes,
      long changeBytes,
      CompletableFuture<Boolean> finished,
      Function<List<CellChange>, CompletableFuture<Void>> writer) {
    Supplier<CompletableFuture<Void>> merge =
        () ->
            finished.isDone()
                ? completedFuture(null)
                : content
                    .readMerged(scope, layers, hashes, horizon, Priority.CHECKPOINT)
                    .thenCompose(changes ->
                        finished.isDone() ? completedFuture(null) : writer.apply(changes));
    long layerBytes = LayerStore.countBytes(content.layers(), hashes);
    // If no layer is read, skip the buffer limiters, because BacklogBudget already bounds
    // changeBytes.
    return layerBytes == 0
        ? memory.runAfterEviction(changeBytes, merge)
        : memory.runMerge(layerBytes + changeBytes, merge);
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
    unreferenced.forEach(layer -> deletions.enqueueLayer(layer.getKey()));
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
