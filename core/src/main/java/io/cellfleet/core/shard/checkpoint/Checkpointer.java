package io.cellfleet.core.shard.checkpoint;

import io.cellfleet.core.base.async.Counters;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.time.ExpiryHorizon;
import io.cellfleet.core.log.CommitLog;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.Layer;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.proto.StoredKeys;
import io.cellfleet.core.shard.keys.KeyCheckpointer;
import io.cellfleet.core.shard.memory.MemoryBudget;
import io.cellfleet.core.shard.ownership.OwnedShards;
import io.cellfleet.core.shard.ownership.Shard;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.layer.CompactionPolicy;
import io.cellfleet.core.storage.layer.LayerStore;
import io.cellfleet.core.storage.ownership.ShardFiles;
import io.cellfleet.core.storage.state.CellChanges;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Flushes a shard's committed changes into a new run of layers, while the shard goes on serving. A
 * checkpoint reads nothing, so it never waits for a load or a merge. It also publishes what {@link
 * LayerCompactor} has finished. The caller holds the shard exclusively.
 *
 * <p>Invariant: a layer is deleted only after the write that dropped it from the record has
 * succeeded.
 */
public final class Checkpointer {
  private static final int MAX_UNMERGED_RUNS_BEFORE_MOVE = 6;

  private final TaskScope scope;
  private final LayerStore layers;
  private final OwnedShards shards;
  private final CommitLog commitLog;
  private final LayerCompactor compactor;
  private final ShardFiles files;
  private final ExpiryHorizon horizon;
  private final Counters counters;
  private final MemoryBudget memory;
  private final KeyCheckpointer keys;

  Checkpointer(
      TaskScope scope,
      LayerStore layers,
      OwnedShards shards,
      CommitLog commitLog,
      LayerCompactor compactor,
      ShardFiles files,
      ExpiryHorizon horizon,
      MemoryBudget memory,
      KeyCheckpointer keys,
      Counters counters) {
    this.scope = scope;
    this.layers = layers;
    this.shards = shards;
    this.commitLog = commitLog;
    this.compactor = compactor;
    this.files = files;
    this.horizon = horizon;
    this.memory = memory;
    this.keys = keys;
    this.counters = counters;
  }

  /** Returns whether a checkpoint has work even if the shard has not changed. */
  boolean isMaintenanceDue(Shard shard) {
    return compactor.hasResult(shard) || keys.isCheckpointDue(shard);
  }

  /** Returns whether that work should not wait for the interval of checkpoints. */
  boolean isMaintenanceUrgent(Shard shard) {
    return compactor.hasUrgentResult(shard);
  }

  public CompletableFuture<Void> checkpointShard(Shard shard) {
    long sequence = commitLog.getCommittedSequence();
    List<CellChange> changes = shard.listUncheckpointedChanges(sequence);
    CompletableFuture<StoredKeys> nextKeys = keys.prepareUpdate(shard, changes);
    // BacklogBudget already bounds the changes, so the flush passes no buffer limiter.
    CompletableFuture<List<Layer>> flushed =
        memory.runAfterEviction(shard.getUncheckpointedBytes(), () -> writeChanges(shard, changes));
    return CompletableFuture.allOf(flushed, nextKeys)
        .thenCompose(_ -> {
          OwnershipRecord.Builder record = buildCheckpoint(shard, sequence);
          compactor.applyResults(shard, record);
          PurgeSchedule.addDates(record, shard.listUncheckpointedDeletions(), horizon);
          setKeys(record, nextKeys.resultNow());
          return shards.updateRecord(shard, record.addAllLayers(flushed.resultNow()));
        })
        .thenAccept(record -> {
          files.deleteDropped(shard.getRecord(), record);
          shard.adoptCheckpoint(record);
          compactor.completePublication(shard);

          counters.increment(Counters.Event.CHECKPOINTS);
        });
  }

  /**
   * Returns false if {@code shard} has many unmerged runs. A shard whose handoffs keep failing
   * would otherwise collect layers, which every later load has to read.
   */
  public static boolean allowsCheckpointBeforeMove(Shard shard) {
    return CompactionPolicy.countUnmergedRuns(shard.getLayers()) < MAX_UNMERGED_RUNS_BEFORE_MOVE;
  }

  /** Returns the record of {@code shard} without the changes up to {@code sequence}. */
  static OwnershipRecord.Builder buildCheckpoint(Shard shard, long sequence) {
    return shard.getRecord().toBuilder().clearInlineChanges().setCheckpointSequence(sequence);
  }

  /** A record of format 1 gets no such field. */
  static void setKeys(OwnershipRecord.Builder record, StoredKeys keys) {
    if (keys.getSerializedSize() == 0) {
      record.clearKeys();
    } else {
      record.setKeys(keys);
    }
  }

  private CompletableFuture<List<Layer>> writeChanges(Shard shard, List<CellChange> changes) {
    long horizonDateSeconds = horizon.getDateSeconds();
    return scope
        .compute(() -> CellChanges.mergeByCell(changes, horizonDateSeconds))
        .thenCompose(merged ->
            layers.writeCheckpoint(
                shard.getRecord(), shard.getGeneration(), merged, Priority.CHECKPOINT));
  }
}
