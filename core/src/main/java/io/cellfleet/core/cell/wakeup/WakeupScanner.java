package io.cellfleet.core.cell.wakeup;

import com.google.common.base.Suppliers;
import com.google.common.collect.Range;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.config.NodeConfig;
import io.cellfleet.core.base.time.ExpiryHorizon;
import io.cellfleet.core.base.time.StoreClock;
import io.cellfleet.core.proto.BlockHandle;
import io.cellfleet.core.proto.Layer;
import io.cellfleet.core.shard.memory.MemoryBudget;
import io.cellfleet.core.shard.ownership.CellCache;
import io.cellfleet.core.shard.ownership.OwnedShards;
import io.cellfleet.core.shard.ownership.Shard;
import io.cellfleet.core.shard.ownership.WakeupIndex;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.layer.LayerStore;
import io.cellfleet.core.storage.layer.Layers;
import io.cellfleet.core.storage.layer.ShardContent;
import io.cellfleet.core.storage.state.CellId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Completes the {@link WakeupIndex} of a shard that arrived without all its cells. It reads layers
 * only shortly before their block handles say that a cell in them is due, so distant alarms add
 * nothing to a restore. It also drops the distant entries of cells that are not resident, trims
 * indexes that exceed their budget, and completes them again in the same way.
 */
public final class WakeupScanner {
  private static final Logger logger = LoggerFactory.getLogger(WakeupScanner.class);
  private static final Duration SCAN_INTERVAL = Duration.ofMillis(500);
  private static final Duration DAMAGE_RETRY_INTERVAL = Duration.ofSeconds(30);
  private static final long LOOKAHEAD_SECONDS = 5;
  private static final long MAX_SCAN_BYTES = 4 << 20;

  /** A later wakeup of a cell that is not resident is dropped, and found again by a scan. */
  private static final Duration INDEXED_PERIOD = Duration.ofMinutes(10);

  /** An index entry is up to three times as large as its stored cell. */
  private static final long INDEX_BYTES_PER_SCAN = 3 * MAX_SCAN_BYTES;

  private final TaskScope scope;
  private final StoreClock clock;
  private final OwnedShards shards;
  private final LayerStore layers;
  private final ExpiryHorizon horizon;
  private final MemoryBudget memory;
  private final long maxIndexBytes;

  /** The blocks of damaged shards that have been read singly, and the files being opened. */
  private final Map<Shard, Set<Layer>> scannedBlocks = new LinkedHashMap<>();

  public WakeupScanner(
      TaskScope scope,
      StoreClock clock,
      OwnedShards shards,
      LayerStore layers,
      ExpiryHorizon horizon,
      MemoryBudget memory,
      NodeConfig config) {
    this.scope = scope;
    this.clock = clock;
    this.shards = shards;
    this.layers = layers;
    this.horizon = horizon;
    this.memory = memory;
    this.maxIndexBytes =
        (long) (config.memoryLimitBytes() * config.tuning().messageLimits().wakeupIndexFraction());
  }

  public void startTimers() {
    scope.repeatSequentially(
        SCAN_INTERVAL,
        () -> {
          scannedBlocks.keySet().removeIf(shard -> !shards.contains(shard));
          // No scan is running here, so none can mark a range as indexed from older layers.
          dropDistantEntries();
          trimLargestIndexes();
          return scanDueRanges();
        });
  }

  /** Visits one shard per call, because that takes time in proportion to its cells and changes. */
  private void dropDistantEntries() {
    for (Shard shard : copyShuffled(shards.listShards())) {
      CellCache cache = shard.getCache();
      // A block of a damaged shard is scanned only once.
      if (cache.getWakeups().hasGrown() && !cache.isComplete() && !shard.isDamaged()) {
        Supplier<Set<CellId>> changedCells =
            Suppliers.memoize(() ->
                shard.listUncheckpointedChanges(Long.MAX_VALUE).stream()
                    .map(CellId::of)
                    .collect(Collectors.toSet()));
        cache
            .getWakeups()
            .dropDistantEntries(
                clock.getEarliestSeconds() + INDEXED_PERIOD.toSeconds(),
                cell -> !cache.isResident(cell) && !changedCells.get().contains(cell));
        return;
      }
    }
  }

  private void trimLargestIndexes() {
    if (getFreeIndexBytes() >= 0) {
      return;
    }
    List<Shard> largestFirst = new ArrayList<>(shards.listShards());
    largestFirst.sort(Comparator.comparingLong(WakeupScanner::getIndexBytes).reversed());
    for (Shard shard : largestFirst) {
      if (getFreeIndexBytes() < 0) {
        shard.trimWakeups();
        scannedBlocks.remove(shard);
      }
    }
  }

  private long getFreeIndexBytes() {
    return maxIndexBytes - sumIndexBytes();
  }

  public long sumIndexBytes() {
    return shards.sumOverShards(WakeupScanner::getIndexBytes);
  }

  private static long getIndexBytes(Shard shard) {
    return shard.getCache().getWakeups().getHeapBytes();
  }

  /**
   * Starts as many scans as the budget has room for, and at least one. Shards, layers and ranges
   * are chosen at random, so that each is reached even if the due cells never fit in the index
   * together.
   */
  private CompletableFuture<Void> scanDueRanges() {
    long maxScanCount = Math.max(1, getFreeIndexBytes() / INDEX_BYTES_PER_SCAN);
    List<CompletableFuture<Void>> scans = new ArrayList<>();
    for (Shard shard : copyShuffled(shards.listShards())) {
      if (scans.size() < maxScanCount) {
        scanDueRange(shard).ifPresent(scans::add);
      }
    }
    return Futures.runAll(scans, scan -> scan);
  }

  private <T> List<T> copyShuffled(List<T> elements) {
    List<T> shuffled = new ArrayList<>(elements);
    Collections.shuffle(shuffled, scope.getRandom());
    return shuffled;
  }

  private Optional<CompletableFuture<Void>> scanDueRange(Shard shard) {
    WakeupIndex index = shard.getCache().getWakeups();
    long limitDateSeconds = clock.getEarliestSeconds() + LOOKAHEAD_SECONDS;
    index.requireScansUntil(limitDateSeconds);
    for (Layer listed : copyShuffled(shard.getRuns().getLayersWithWakeups())) {
      if (listDueBlocks(listed, index, limitDateSeconds).isEmpty()) {
        continue;
      }
      Layer layer = layers.findOpened(listed);
      if (Layers.isCellFile(layer)) {
        startOpening(shard, layer);
        continue;
      }
      List<BlockHandle> dueBlocks = listDueBlocks(layer, index, limitDateSeconds);
      if (shard.isDamaged()) {
        dueBlocks.forEach(block ->
            scanBlockOnce(
                shard, Layer.newBuilder().setKey(layer.getKey()).addBlocks(block).build()));
      } else if (!dueBlocks.isEmpty()) {
        long rangeIndex =
            dueBlocks.get(scope.getRandom().nextInt(dueBlocks.size())).getOffset() / MAX_SCAN_BYTES;
        Range<Long> hashes =
            dueBlocks.stream()
                .filter(block -> block.getOffset() / MAX_SCAN_BYTES == rangeIndex)
                .map(WakeupScanner::getHashes)
                .reduce(Range::span)
                .orElseThrow();
        return Optional.of(
            CorruptObjectException.handleWith(
                scanLayers(shard, shard.getLayers(), hashes)
                    .thenRun(() -> index.markIndexed(hashes)),
                shard::markDamaged));
      }
    }
    return Optional.empty();
  }

  private static List<BlockHandle> listDueBlocks(
      Layer layer, WakeupIndex index, long limitDateSeconds) {
    return layer.getBlocksList().stream()
        .filter(block ->
            block.getWakeupDateSeconds() > 0
                && block.getWakeupDateSeconds() <= limitDateSeconds
                && !index.isIndexed(getHashes(block)))
        .toList();
  }

  /** Reads the index of a cell file, whose due blocks the next scan then finds. */
  private void startOpening(Shard shard, Layer file) {
    readOnce(
        shard,
        file,
        () ->
            layers
                .openLayer(file, Priority.PREFETCH)
                .thenRun(() -> scannedBlocks.getOrDefault(shard, new HashSet<>()).remove(file)));
  }

  /** A damaged block must not suppress the alarms in the blocks around it. */
  private void scanBlockOnce(Shard shard, Layer block) {
    WakeupIndex index = shard.getCache().getWakeups();
    readOnce(
        shard,
        block,
        () ->
            memory
                .runBuffered(
                    LayerStore.countBytes(block), () -> layers.readAll(block, Priority.PREFETCH))
                .thenAccept(records ->
                    records.forEach(record -> index.addStoredWakeup(record.getChange()))));
  }

  /**
   * Starts {@code read} unless one for {@code part} has started, and permits a retry after damage.
   */
  private void readOnce(Shard shard, Layer part, Supplier<CompletableFuture<Void>> read) {
    Set<Layer> scanned = scannedBlocks.computeIfAbsent(shard, _ -> new HashSet<>());
    if (scanned.add(part)) {
      scope.spawn(
          CorruptObjectException.handleWith(
              read.get(),
              corruption -> {
                if (shard.getLayers().stream()
                        .anyMatch(layer -> layer.getKey().equals(part.getKey()))
                    && !shard.isFrozen()) {
                  logger.error(
                      "Cannot read due alarms and messages of shard {}: {}",
                      shard.getId(),
                      corruption.getMessage());
                  shard.markDamaged(corruption);
                }
                scope.schedule(DAMAGE_RETRY_INTERVAL, () -> scanned.remove(part));
              }));
    }
  }

  private CompletableFuture<Void> scanLayers(Shard shard, List<Layer> sources, Range<Long> hashes) {
    long bytes = sources.stream().mapToLong(layer -> LayerStore.countBytes(layer, hashes)).sum();
    return memory
        .runBuffered(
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
