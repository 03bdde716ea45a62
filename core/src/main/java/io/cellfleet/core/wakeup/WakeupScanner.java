package io.cellfleet.core.wakeup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Range;
import io.cellfleet.core.async.Futures;
import io.cellfleet.core.async.TaskScope;
import io.cellfleet.core.bucket.CorruptObjectException;
import io.cellfleet.core.bucket.Priority;
import io.cellfleet.core.checkpoint.ShardContent;
import io.cellfleet.core.layer.LayerStore;
import io.cellfleet.core.memory.MemoryBudget;
import io.cellfleet.core.ownership.OwnedShards;
import io.cellfleet.core.ownership.Shard;
import io.cellfleet.core.ownership.WakeupIndex;
import io.cellfleet.core.proto.BlockHandle;
import io.cellfleet.core.proto.Layer;
import io.cellfleet.core.time.CellClock;
import io.cellfleet.core.time.ExpiryHorizon;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Completes the {@link WakeupIndex} of a shard that arrived without all its cells. It reads layers
 * only shortly before their block handles say that a cell in them is due, so distant alarms add
 * nothing to a restore.
 */
public final class WakeupScanner {
  private static final Logger logger = LoggerFactory.getLogger(WakeupScanner.class);
  private static final Duration SCAN_INTERVAL = Duration.ofMillis(500);
  private static final long LOOKAHEAD_SECONDS = 5;
  private static final long MAX_SCAN_BYTES = 4 << 20;

  private final TaskScope scope;
  private final CellClock clock;
  private final OwnedShards shards;
  private final LayerStore layers;
  private final ExpiryHorizon horizon;
  private final MemoryBudget memory;

  /** The blocks of damaged shards that have been read singly. */
  private final Map<Shard, Set<Layer>> scannedBlocks = new LinkedHashMap<>();

  public WakeupScanner(
      TaskScope scope,
      CellClock clock,
      OwnedShards shards,
      LayerStore layers,
      ExpiryHorizon horizon,
      MemoryBudget memory) {
    this.scope = scope;
    this.clock = clock;
    this.shards = shards;
    this.layers = layers;
    this.horizon = horizon;
    this.memory = memory;
  }

  public void startScanning() {
    scope.repeatSequentially(
        SCAN_INTERVAL,
        () -> {
          scannedBlocks.keySet().removeIf(shard -> !shards.contains(shard));
          return Futures.runAll(shards.listShards(), this::scanFirstDueRange);
        });
  }

  private CompletableFuture<Void> scanFirstDueRange(Shard shard) {
    WakeupIndex index = shard.getCache().getWakeups();
    long limitDateSeconds = clock.getDateSeconds() + LOOKAHEAD_SECONDS;
    for (Layer layer : shard.getLayers()) {
      List<BlockHandle> dueBlocks =
          layer.getBlocksList().stream()
              .filter(block ->
                  block.getWakeupDateSeconds() > 0
                      && block.getWakeupDateSeconds() <= limitDateSeconds
                      && !index.isIndexed(getHashes(block)))
              .toList();
      if (shard.isDamaged()) {
        dueBlocks.forEach(block ->
            scanBlockOnce(
                shard, Layer.newBuilder().setKey(layer.getKey()).addBlocks(block).build()));
      } else if (!dueBlocks.isEmpty()) {
        long endOffset = dueBlocks.getFirst().getOffset() + MAX_SCAN_BYTES;
        Range<Long> hashes =
            dueBlocks.stream()
                .filter(block -> block.getOffset() < endOffset)
                .map(WakeupScanner::getHashes)
                .reduce(Range::span)
                .orElseThrow();
        return CorruptObjectException.handleWith(
            scanLayers(shard, shard.getLayers(), hashes).thenRun(() -> index.markIndexed(hashes)),
            shard::markDamaged);
      }
    }
    return completedFuture(null);
  }

  /** A damaged block must not suppress the alarms in the blocks around it. */
  private void scanBlockOnce(Shard shard, Layer block) {
    if (scannedBlocks.computeIfAbsent(shard, _ -> new HashSet<>()).add(block)) {
      scope.spawn(
          CorruptObjectException.handleWith(
              scanLayers(shard, List.of(block), getHashes(block.getBlocks(0))),
              corruption ->
                  logger.error(
                      "Cannot read due alarms and messages of shard {}: {}",
                      shard.getId(),
                      corruption.getMessage())));
    }
  }

  private CompletableFuture<Void> scanLayers(Shard shard, List<Layer> sources, Range<Long> hashes) {
    long bytes = sources.stream().mapToLong(layer -> LayerStore.countBytes(layer, hashes)).sum();
    return memory
        .getBufferLimiter(bytes)
        .submit(
            bytes,
            () ->
                new ShardContent(sources, List.of())
                    .readMerged(scope, layers, hashes, horizon, Priority.PREFETCH))
        .thenAccept(cells -> cells.forEach(shard.getCache().getWakeups()::addStoredWakeup));
  }

  private static Range<Long> getHashes(BlockHandle block) {
    return Range.closedOpen(block.getFirstHash(), block.getLastHash() + 1);
  }
}
