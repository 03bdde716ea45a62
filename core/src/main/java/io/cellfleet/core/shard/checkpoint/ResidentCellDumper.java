package io.cellfleet.core.shard.checkpoint;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.log.CommitLog;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.FleetSettings;
import io.cellfleet.core.proto.Layer;
import io.cellfleet.core.shard.memory.MemoryBudget;
import io.cellfleet.core.shard.ownership.OwnedShards;
import io.cellfleet.core.shard.ownership.ResidentCell;
import io.cellfleet.core.shard.ownership.Shard;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.layer.LayerStore;
import io.cellfleet.core.storage.lease.BucketBarrier;
import io.cellfleet.core.storage.settings.SettingsPoller;
import io.cellfleet.core.storage.settings.SettingsStore;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.CellState;
import io.cellfleet.core.storage.state.VersionFloor;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Writes the resident cells of a shard as unpublished layers when {@code accept-loss} requests
 * that. They may be the only copy of what a damaged layer held.
 *
 * <p>Invariant: a dump has only whole, committed states, which were read after the request and
 * after an ownership check. So each includes every change that a layer held at the time of the
 * request. The node's event loop owns each instance.
 */
final class ResidentCellDumper {
  private static final long BATCH_BYTES = 8 << 20;

  private final TaskScope scope;
  private final LayerStore layers;
  private final OwnedShards shards;
  private final CommitLog commitLog;
  private final BucketBarrier barrier;
  private final MemoryBudget memory;
  private final SettingsPoller settings;
  private boolean isRunning;

  ResidentCellDumper(
      TaskScope scope,
      LayerStore layers,
      OwnedShards shards,
      CommitLog commitLog,
      BucketBarrier barrier,
      MemoryBudget memory,
      SettingsPoller settings) {
    this.scope = scope;
    this.layers = layers;
    this.shards = shards;
    this.commitLog = commitLog;
    this.barrier = barrier;
    this.memory = memory;
    this.settings = settings;
  }

  /** A request that arrives during a dump waits for the next poll of the settings. */
  void dumpRequestedShards(FleetSettings current) {
    if (isRunning || current.getDumpShardsCount() == 0) {
      return;
    }
    isRunning = true;
    CompletableFuture<Void> dumped = completedFuture(null);
    for (Shard shard : shards.listShards()) {
      if (current.getDumpShardsList().contains(shard.getId().bits())) {
        dumped =
            dumped.thenCompose(_ -> barrier.confirmOwnership()).thenCompose(_ -> dumpShard(shard));
      }
    }
    scope.spawn(dumped.thenRun(() -> isRunning = false));
  }

  private CompletableFuture<Void> dumpShard(Shard shard) {
    if (!shards.contains(shard) || shard.isFrozen()) {
      return completedFuture(null);
    }
    return writeCells(shard, List.copyOf(shard.getCache().getCells()).iterator())
        .thenCompose(_ ->
            settings.updateSettings(
                update -> SettingsStore.removeDumpShards(update, List.of(shard.getId().bits()))));
  }

  private CompletableFuture<Void> writeCells(Shard shard, Iterator<ResidentCell> cells) {
    List<Map.Entry<CellId, CellState>> batch = new ArrayList<>();
    long batchBytes = 0;
    while (cells.hasNext() && batchBytes < BATCH_BYTES) {
      ResidentCell cell = cells.next();
      CellState state = cell.advanceCommittedState(commitLog.getCommittedSequence());
      if (state.version() > 0 && state.data().isComplete()) {
        batch.add(Map.entry(cell.getId(), state));
        batchBytes += cell.getHeapBytes();
      }
    }
    return batch.isEmpty()
        ? completedFuture(null)
        : memory
            .runBuffered(batchBytes, () -> writeBatch(shard, batch))
            .thenCompose(_ -> writeCells(shard, cells));
  }

  private CompletableFuture<List<Layer>> writeBatch(
      Shard shard, List<Map.Entry<CellId, CellState>> batch) {
    return scope
        .compute(() -> batch.stream().map(cell -> cell.getValue().toChange(cell.getKey())).toList())
        .thenCompose((List<CellChange> changes) ->
            layers.writeCheckpoint(
                shard.getRecord(),
                VersionFloor.getDumpGeneration(shard.getGeneration()),
                changes,
                Priority.CHECKPOINT));
  }
}
