package io.cellfleet.core.shard.checkpoint;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import io.cellfleet.core.base.async.Counters;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.PendingList;
import io.cellfleet.core.base.time.ExpiryHorizon;
import io.cellfleet.core.log.CommitLog;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.Layer;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.proto.SplitState;
import io.cellfleet.core.proto.StoredKeys;
import io.cellfleet.core.shard.keys.KeyCheckpointer;
import io.cellfleet.core.shard.memory.MemoryBudget;
import io.cellfleet.core.shard.ownership.OwnedShards;
import io.cellfleet.core.shard.ownership.Shard;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.layer.CheckpointWriter;
import io.cellfleet.core.storage.layer.LayerRewriter;
import io.cellfleet.core.storage.layer.LayerStore;
import io.cellfleet.core.storage.layer.Layers;
import io.cellfleet.core.storage.layer.ShardContent;
import io.cellfleet.core.storage.ownership.LayerKeys;
import io.cellfleet.core.storage.ownership.ShardFiles;
import io.cellfleet.core.storage.ownership.ShardId;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Divides a shard's layers and committed changes between its two children, while the shard goes on
 * serving. A layer within one child moves there as it is. Only those that span both are rewritten,
 * which is at most one per run. The caller holds the shard exclusively.
 *
 * <p>Invariant: no two leaves list the same layer, and a layer's shard contains the start hash in
 * its key. So one owner alone decides when a layer is garbage, and a purge needs no other shard.
 */
final class ShardSplitter {
  private static final Logger logger = LoggerFactory.getLogger(ShardSplitter.class);
  private static final Priority PRIORITY = Priority.CHECKPOINT;

  private final LayerStore layers;
  private final OwnedShards shards;
  private final CommitLog commitLog;
  private final ShardFiles files;
  private final ExpiryHorizon horizon;
  private final MemoryBudget memory;
  private final KeyCheckpointer keys;
  private final Counters counters;

  /** For each split that has not yet sent its record: whether its layers are complete. */
  private final PendingList<CompletableFuture<Boolean>> splits = new PendingList<>();

  ShardSplitter(
      LayerStore layers,
      OwnedShards shards,
      CommitLog commitLog,
      ShardFiles files,
      ExpiryHorizon horizon,
      MemoryBudget memory,
      KeyCheckpointer keys,
      Counters counters) {
    this.layers = layers;
    this.shards = shards;
    this.commitLog = commitLog;
    this.files = files;
    this.horizon = horizon;
    this.memory = memory;
    this.keys = keys;
    this.counters = counters;
  }

  /**
   * Frees the shard of each split that has not yet sent its ownership record, so that a drain need
   * not wait for it. Its layers are deleted once they have been written.
   */
  void abandonSplits() {
    splits.listElements().forEach(finished -> finished.complete(false));
  }

  CompletableFuture<Void> splitShard(Shard shard) {
    long sequence = commitLog.getCommittedSequence();
    List<CellChange> changes = shard.listUncheckpointedChanges(sequence);
    OwnershipRecord.Builder parent = Checkpointer.buildCheckpoint(shard, sequence).clearLayers();
    PurgeSchedule.addDates(parent, shard.listUncheckpointedDeletions(), horizon);
    List<OwnershipRecord.Builder> children =
        shard.getId().getChildren().stream().map(child -> buildChild(parent, child)).toList();
    var finished = new CompletableFuture<Boolean>();
    List<String> newKeys = new ArrayList<>();
    CompletableFuture<StoredKeys> nextKeys = keys.prepareUpdate(shard, changes);
    CompletableFuture<Void> written =
        nextKeys.thenCompose(parentKeys ->
            Futures.runAll(
                children,
                child -> {
                  Checkpointer.setKeys(
                      child, keys.selectChild(shard, parentKeys, new ShardId(child.getShard())));
                  return addLayers(shard, changes, child, finished::isDone, newKeys::add);
                }));
    Supplier<CompletableFuture<Void>> publish =
        () ->
            shards
                .updateRecord(
                    shard,
                    parent
                        .clearKeys()
                        .setSplitState(SplitState.SPLIT_PENDING)
                        .addAllChildren(Lists.transform(children, OwnershipRecord.Builder::build)))
                .thenCompose(pending ->
                    shards
                        .finishSplit(shard, pending)
                        .thenRun(() -> {
                          files.deleteDropped(shard.getRecord(), pending);
                          counters.increment(Counters.Event.SHARDS_SPLIT);
                        }));
    return CorruptObjectException.handleWith(
        awaitLayers(written, finished, newKeys)
            .thenCompose(complete -> complete ? publish.get() : completedFuture(null)),
        corruption -> {
          logger.error("Cannot split shard {}: {}", shard.getId(), corruption.getMessage());
          shard.markDamaged(corruption);
        });
  }

  private static OwnershipRecord.Builder buildChild(OwnershipRecord.Builder parent, ShardId id) {
    OwnershipRecord.Builder child =
        parent.build().toBuilder().setShard(id.bits()).setSplitState(SplitState.NEW_LEAF);
    PurgeSchedule.retainHashes(child, (_, hash) -> id.containsHash(hash));
    return child;
  }

  /**
   * Adds to {@code child} its part of the layers of {@code shard}, and of {@code changes}.
   * Consecutive layers that must be rewritten are merged.
   */
  private CompletableFuture<Void> addLayers(
      Shard shard,
      List<CellChange> changes,
      OwnershipRecord.Builder child,
      BooleanSupplier isCancelled,
      Consumer<String> keyListener) {
    ShardId id = new ShardId(child.getShard());
    long changeBytes = shard.getUncheckpointedBytes() / 2;
    var rewriter =
        new LayerRewriter(
            layers,
            horizon.getDateSeconds(),
            PRIORITY,
            (bytes, step) ->
                bytes == 0
                    ? memory.runAfterEviction(changeBytes, step)
                    : memory.runMerge(bytes + changeBytes, step),
            isCancelled);
    Function<ShardContent, CompletableFuture<Void>> addMerged =
        content ->
            rewriter
                .mergeContent(
                    content,
                    id.getHashRange(),
                    new CheckpointWriter(
                        layers,
                        child,
                        child.getGeneration(),
                        layers.computeFileBytes(Layers.sumBytes(content.layers())),
                        PRIORITY,
                        keyListener))
                .thenAccept(child::addAllLayers);
    CompletableFuture<Void> written = completedFuture(null);
    List<Layer> spanning = new ArrayList<>();
    for (Layer layer : shard.getLayers()) {
      if (!isMovable(layer, shard.getId())) {
        spanning.add(layer);
      } else if (id.containsHash(Layers.getHashes(layer).lowerEndpoint())) {
        if (!spanning.isEmpty()) {
          var content = new ShardContent(List.copyOf(spanning), List.of());
          written = written.thenCompose(_ -> addMerged.apply(content));
          spanning.clear();
        }
        written = written.thenRun(() -> child.addLayers(layer));
      }
    }
    return written.thenCompose(_ -> addMerged.apply(new ShardContent(spanning, changes)));
  }

  /** The start hash in the key of a layer from 0.3.0 is that of its shard, not of its cells. */
  private static boolean isMovable(Layer layer, ShardId parent) {
    Range<Long> hashes = Layers.getHashes(layer);
    ShardId child = parent.getChildContaining(hashes.lowerEndpoint());
    return child.getHashRange().encloses(hashes) && LayerKeys.startsInShard(layer.getKey(), child);
  }

  /**
   * Completes {@code finished} with true once the layers are {@code written}, or with false if the
   * split is abandoned first. Deletes {@code newKeys} if no record will list them.
   */
  private CompletableFuture<Boolean> awaitLayers(
      CompletableFuture<Void> written, CompletableFuture<Boolean> finished, List<String> newKeys) {
    var entry = splits.add(finished);
    var _ =
        written.whenComplete((_, failure) -> {
          entry.remove();
          if (failure != null) {
            finished.completeExceptionally(failure);
          }
          if (!finished.complete(true)) {
            files.deleteUnpublished(newKeys);
          }
        });
    return finished;
  }
}
