package io.cellfleet.core.shard.checkpoint;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.proto.Layer;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.shard.memory.MemoryBudget;
import io.cellfleet.core.shard.ownership.Shard;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.bucket.Versioned;
import io.cellfleet.core.storage.layer.LayerStore;
import io.cellfleet.core.storage.ownership.LayerKeys;
import io.cellfleet.core.storage.ownership.OwnershipStore;
import io.cellfleet.core.storage.ownership.ShardFiles;
import io.cellfleet.core.storage.state.VersionFloor;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Deletes the layers of {@link ResidentCellDumper} that a cancelled {@code accept-loss} has left.
 * No purge rewrites them, so they would keep deleted data.
 *
 * <p>Invariant: a dump is deleted only if, after it was listed, the bucket has returned the shard's
 * record and each of its layers intact. The dump is then redundant, whether or not the command
 * still runs. No record ever lists a dump.
 */
record DumpSweeper(
    OwnershipStore records, LayerStore layers, ShardFiles files, MemoryBudget memory) {

  /** {@code keys} is a listing of layers that has completed before this call. */
  CompletableFuture<Void> deleteRedundantDumps(Shard shard, List<String> keys) {
    long generation = VersionFloor.getDumpGeneration(shard.getGeneration());
    List<String> dumpKeys =
        keys.stream()
            .filter(key ->
                LayerKeys.parseGeneration(key) == generation
                    && LayerKeys.startsInShard(key, shard.getId()))
            .toList();
    if (dumpKeys.isEmpty() || !shard.listDamagedLayers().isEmpty()) {
      return completedFuture(null);
    }
    Versioned<OwnershipRecord> confirmed = shard.getConfirmedRecord();
    // A concurrent merge also causes this exception. The next sweep tries again.
    return CorruptObjectException.handleWith(
        records
            .readRecordWithoutRepair(shard.getId(), Priority.SWEEP)
            .thenCompose(stored ->
                stored.getGeneration() == confirmed.value().getGeneration()
                        && !OwnershipStore.isSplit(stored)
                        && stored.getLostKey().isEmpty()
                    ? verifyLayers(stored)
                        .thenRun(() -> files.deleteUnreferenced(dumpKeys, confirmed))
                    : completedFuture(null)),
        _ -> {});
  }

  private CompletableFuture<Void> verifyLayers(OwnershipRecord record) {
    CompletableFuture<Void> verified = completedFuture(null);
    for (Layer layer : record.getLayersList()) {
      verified =
          verified.thenCompose(_ ->
              memory.runMerge(
                  LayerStore.countBytes(layer),
                  () ->
                      Futures.discardResult(layers.readVerifiedObject(layer, Priority.PREFETCH))));
    }
    return verified;
  }
}
