package io.cellfleet.core.shard.checkpoint;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.proto.BlockHandle;
import io.cellfleet.core.proto.Layer;
import io.cellfleet.core.shard.memory.MemoryBudget;
import io.cellfleet.core.shard.ownership.OwnedShards;
import io.cellfleet.core.shard.ownership.Shard;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.layer.Batches;
import io.cellfleet.core.storage.layer.LayerStore;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads damaged layers again, so that a shard's alarms, merges and purges resume once an operator
 * has put the intact object back.
 */
final class DamagedLayerVerifier {
  private static final Logger logger = LoggerFactory.getLogger(DamagedLayerVerifier.class);

  private static final Duration INTERVAL = Duration.ofSeconds(10);
  private static final long BATCH_BYTES = 1 << 20;

  private final OwnedShards shards;
  private final LayerStore layers;
  private final MemoryBudget memory;

  /**
   * By key, the offset up to which a damaged layer is intact. A check of lasting damage is one
   * read.
   */
  private final Map<String, Long> intactOffsets = new HashMap<>();

  DamagedLayerVerifier(OwnedShards shards, LayerStore layers, MemoryBudget memory) {
    this.shards = shards;
    this.layers = layers;
    this.memory = memory;
  }

  void startTimers(TaskScope scope) {
    scope.repeatSequentially(INTERVAL, this::verifyDamagedLayers);
  }

  private CompletableFuture<Void> verifyDamagedLayers() {
    Set<String> damagedKeys = new HashSet<>();
    CompletableFuture<Void> verified = completedFuture(null);
    for (Shard shard : shards.listShards()) {
      for (Layer layer : shard.listDamagedLayers()) {
        damagedKeys.add(layer.getKey());
        verified = verified.thenCompose(_ -> verifyLayer(shard, layer));
      }
    }
    intactOffsets.keySet().retainAll(damagedKeys);
    return verified;
  }

  private CompletableFuture<Void> verifyLayer(Shard shard, Layer layer) {
    return CorruptObjectException.handleWith(
        layers
            .openLayer(layer, Priority.PREFETCH)
            .thenCompose(this::verifyBlocks)
            .thenRun(() -> {
              logger.info("Layer {} of shard {} is intact again", layer.getKey(), shard.getId());
              intactOffsets.remove(layer.getKey());
              shard.markRepaired(layer);
            }),
        _ -> {});
  }

  private CompletableFuture<Void> verifyBlocks(Layer layer) {
    long intactOffset = intactOffsets.getOrDefault(layer.getKey(), 0L);
    List<BlockHandle> blocks =
        layer.getBlocksList().stream().filter(block -> block.getOffset() >= intactOffset).toList();
    CompletableFuture<Void> verified = completedFuture(null);
    for (List<BlockHandle> batch :
        Batches.partitionByBytes(blocks, BlockHandle::getLength, BATCH_BYTES)) {
      Layer part = Layer.newBuilder().setKey(layer.getKey()).addAllBlocks(batch).build();
      verified =
          verified.thenCompose(_ -> {
            intactOffsets.put(layer.getKey(), batch.getFirst().getOffset());
            return Futures.discardResult(
                memory.runBuffered(
                    LayerStore.countBytes(part), () -> layers.readAll(part, Priority.PREFETCH)));
          });
    }
    return verified;
  }
}
