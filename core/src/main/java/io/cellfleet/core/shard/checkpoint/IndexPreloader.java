package io.cellfleet.core.shard.checkpoint;

import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.proto.Layer;
import io.cellfleet.core.shard.memory.MemoryBudget;
import io.cellfleet.core.shard.ownership.OwnedShards;
import io.cellfleet.core.shard.ownership.Shard;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.layer.IndexCache;
import io.cellfleet.core.storage.layer.LayerStore;
import io.cellfleet.core.storage.layer.Layers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps the indexes of the owned cell files in memory, so that a new cell costs no GET and a
 * dormant one a single GET. A shard whose cells are all resident needs none. The node's event loop
 * owns each instance.
 */
final class IndexPreloader {
  private static final Duration LOAD_INTERVAL = Duration.ofMillis(100);
  private static final Duration REMOVAL_INTERVAL = Duration.ofSeconds(10);
  private static final int BATCH_SIZE = 64;

  private record OwnedFile(Shard shard, Layer layer) {}

  private final LayerStore layers;
  private final IndexCache indexes;
  private final OwnedShards shards;
  private final LayerCompactor compactor;
  private final MemoryBudget memory;

  /** A flush or a handoff may be about to list these, so they stay for one more interval. */
  private Set<String> unlistedKeys = Set.of();

  private boolean foundFiles;

  IndexPreloader(
      LayerStore layers,
      IndexCache indexes,
      OwnedShards shards,
      LayerCompactor compactor,
      MemoryBudget memory) {
    this.layers = layers;
    this.indexes = indexes;
    this.shards = shards;
    this.compactor = compactor;
    this.memory = memory;
  }

  void startTimers(TaskScope scope) {
    scope.repeatSequentially(
        () -> LOAD_INTERVAL.multipliedBy(foundFiles ? 1 : 10), this::loadIndexes);
    scope.repeat(REMOVAL_INTERVAL, this::removeUnlistedIndexes);
  }

  private CompletableFuture<Void> loadIndexes() {
    memory.setLayerIndexBytes(indexes.getHeapBytes());
    List<OwnedFile> files = new ArrayList<>();
    for (Shard shard : indexes.isNearlyFull() ? List.<Shard>of() : shards.listShards()) {
      if (!shard.isDamaged() && shard.getCache().findFirstUnloadedHash(0).isPresent()) {
        shard.getLayers().reversed().stream()
            .filter(layer -> Layers.isCellFile(layer) && !indexes.contains(layer.getKey()))
            .limit(BATCH_SIZE - files.size())
            .forEach(layer -> files.add(new OwnedFile(shard, layer)));
      }
    }
    foundFiles = !files.isEmpty();
    return Futures.runAll(
        files,
        file ->
            CorruptObjectException.handleWith(
                Futures.discardResult(layers.openLayer(file.layer(), Priority.PREFETCH)),
                file.shard()::markDamaged));
  }

  private void removeUnlistedIndexes() {
    Set<String> unlisted = new HashSet<>(indexes.listKeys());
    for (Shard shard : shards.listShards()) {
      shard.getLayers().forEach(layer -> unlisted.remove(layer.getKey()));
    }
    unlisted.removeIf(compactor::isUnpublished);
    unlisted.stream().filter(unlistedKeys::contains).forEach(indexes::removeIndex);
    unlistedKeys = unlisted;
  }
}
