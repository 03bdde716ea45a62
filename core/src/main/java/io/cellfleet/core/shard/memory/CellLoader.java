package io.cellfleet.core.shard.memory;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import io.cellfleet.core.base.async.Counters;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.time.ExpiryHorizon;
import io.cellfleet.core.proto.Layer;
import io.cellfleet.core.shard.ownership.OwnedShards;
import io.cellfleet.core.shard.ownership.ResidentCell;
import io.cellfleet.core.shard.ownership.Shard;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.layer.LayerStore;
import io.cellfleet.core.storage.layer.ShardContent;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.CellState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Predicate;

/**
 * Loads cells from a shard's layers.
 *
 * <p>If the fleet's cells fit in its memory, a miss loads the widest hash range around the cell
 * that fits a byte budget: normally the whole shard, with one GET per layer. Other ranges are
 * prefetched. Requests for a range that is being loaded share that load, so restore traffic is
 * bounded by the shard's size and not by the request rate.
 *
 * <p>Otherwise most stored cells are unused, so a miss loads only its own cell or its first page,
 * and only {@link ShardWarmer} reads ranges.
 */
public final class CellLoader {
  private static final long RANGE_BYTES = 6 << 20;

  private static final Duration PREFETCH_INTERVAL = Duration.ofMillis(100);

  /** Layers hold overwritten values too, so they can exceed the cells' heap size by this factor. */
  private static final double SPACE_AMPLIFICATION = 1.5;

  private final TaskScope scope;
  private final LayerStore layers;
  private final OwnedShards shards;
  private final ExpiryHorizon horizon;
  private final MemoryBudget memory;
  private final Counters counters;

  private final IntSupplier nodeCount;
  private final ShardWarmer warmer;
  private final LoadQueue queue;
  private final PageLoader pages;

  public CellLoader(
      TaskScope scope,
      LayerStore layers,
      OwnedShards shards,
      ExpiryHorizon horizon,
      MemoryBudget memory,
      IntSupplier nodeCount,
      Counters counters) {
    this.scope = scope;
    this.layers = layers;
    this.shards = shards;
    this.horizon = horizon;
    this.memory = memory;
    this.counters = counters;
    this.nodeCount = nodeCount;
    this.queue = new LoadQueue(scope, layers, shards, memory);
    this.pages = new PageLoader(scope, layers, shards, horizon, queue, counters);
    this.warmer = new ShardWarmer(scope, shards, horizon, memory, this);
  }

  public void startTimers() {
    scope.repeatSequentially(PREFETCH_INTERVAL, this::prefetchOneShard);
  }

  public int getPendingLoadCount() {
    return queue.getPendingCount();
  }

  /**
   * Completes with true when the caller should look for its cell again, and with false if the node
   * has too many loads, or no memory for this one. Fails with {@link CorruptObjectException} if a
   * block that may hold the cell {@code id} is damaged.
   */
  public CompletableFuture<Boolean> loadCell(Shard shard, CellId id) {
    long hash = id.hash();
    warmer.recordRequest(shard, hash);
    for (var load : shard.getCache().getLoads().entrySet()) {
      if (load.getKey().containsHash(hash)) {
        return load.getValue();
      }
    }
    if (!layers.mayContain(shard.getRuns().selectLayers(hash), hash)) {
      return pages.loadFirstPage(shard, id);
    }
    warmer.countMiss(shard);
    ShardId range = chooseRange(shard, hash);
    boolean hasMemoryForCell =
        range.isSplittable()
            || (fitsAllCells() && memory.getSpareBytes() > countBytes(shard, range));
    return hasMemoryForCell || !PageLoader.isStoredInPages(shard, hash)
        ? startLoad(shard, range, Priority.RESTORE, _ -> {})
        : pages.loadFirstPage(shard, id);
  }

  public PageLoader getPageLoader() {
    return pages;
  }

  /**
   * Loads the next ranges of every shard that fits in memory. Returns whether any load is pending.
   */
  public boolean prefetchAllShards() {
    for (Shard shard : shards.listShards()) {
      if (isPrefetchable(shard)) {
        scope.spawn(prefetchRanges(shard, Priority.RESTORE));
      }
    }
    return queue.getPendingCount() > 0;
  }

  private CompletableFuture<Void> prefetchOneShard() {
    return shards.listShards().stream()
        .filter(this::isPrefetchable)
        .findFirst()
        .map(shard -> prefetchRanges(shard, Priority.PREFETCH))
        .orElse(completedFuture(null));
  }

  private boolean isPrefetchable(Shard shard) {
    return shard.getCache().findFirstUnloadedHash(0).isPresent()
        && shard.getCache().getLoads().isEmpty()
        && !shard.isDamaged()
        && (!shard.isBusy() || shards.findPendingMark(shard.getId().getStartHash()).isPresent())
        && fitsAllCells()
        && memory.getSpareBytes() > countBytes(shard, shard.getId());
  }

  /**
   * Returns whether the fleet has memory for all of its cells, if its other shards resemble this
   * node's. The spare memory of a node that has just started does not show that.
   */
  private boolean fitsAllCells() {
    double fleetBytes =
        shards.sumOverShards(shard -> shard.getRuns().getTotalBytes()) / shards.getShare();
    return fleetBytes / nodeCount.getAsInt() <= SPACE_AMPLIFICATION * memory.getLimitBytes();
  }

  /** Returns the widest range around {@code hash} that one load may read. */
  ShardId findWidestRange(Shard shard, long hash) {
    return findRange(shard, hash, range -> countBytes(shard, range) <= RANGE_BYTES);
  }

  /**
   * Reads {@code range}, unless it is being loaded, and passes on each cell that this makes
   * resident. Without memory for all of them, those are the cells with a recent command or a
   * waiting request.
   */
  CompletableFuture<Void> loadInBackground(
      Shard shard, ShardId range, Consumer<ResidentCell> addedCells) {
    if (shard.getCache().getLoads().containsKey(range)) {
      return completedFuture(null);
    }
    long bytes = countBytes(shard, range);
    if (fitsAllCells() && memory.getSpareBytes() > bytes) {
      return ignoreDamage(startLoad(shard, range, Priority.RECOVERY, addedCells));
    }
    // Few states are built, so the peak is two copies of the range instead of three.
    return ignoreDamage(
        queue.registerLoad(
            shard,
            range,
            () ->
                queue.readContent(
                    shard,
                    range,
                    bytes * 2 / 3,
                    content -> loadRecentCells(shard, content, range, addedCells))));
  }

  /** An idempotency record shows a recent command. The other cells remain unloaded. */
  private CompletableFuture<Void> loadRecentCells(
      Shard shard, ShardContent content, ShardId range, Consumer<ResidentCell> addedCells) {
    return content
        .readMerged(scope, layers, range.getHashRange(), horizon, Priority.RECOVERY)
        .thenApply(changes ->
            changes.stream()
                .filter(change ->
                    !change.getReplies().isEmpty() || warmer.isRequested(shard, change.getHash()))
                .toList())
        .thenCompose(changes -> scope.compute(() -> CellState.buildStates(changes)))
        .thenAccept(states -> {
          states.forEach((id, state) -> {
            if (!shard.getCache().isResident(id)) {
              addedCells.accept(shard.getCache().addCell(id, state));
            }
          });
          counters.increment(Counters.Event.RANGES_LOADED);
        });
  }

  private static CompletableFuture<Void> ignoreDamage(CompletableFuture<Boolean> load) {
    return CorruptObjectException.handleWith(Futures.discardResult(load), _ -> {});
  }

  /**
   * Loads consecutive unloaded ranges of {@code shard} until they total {@code RANGE_BYTES}. One
   * range per call would be slow, because {@link #chooseRange} yields dozens of nearly empty ranges
   * around a large cell.
   */
  private CompletableFuture<Void> prefetchRanges(Shard shard, Priority priority) {
    List<ShardId> ranges = new ArrayList<>();
    Optional<Long> hash = shard.getCache().findFirstUnloadedHash(0);
    long bytes = 0;
    while (hash.isPresent() && bytes < RANGE_BYTES) {
      ShardId range = chooseRange(shard, hash.get());
      ranges.add(range);
      bytes += countBytes(shard, range);
      hash = shard.getCache().findFirstUnloadedHash(range.getEndHash());
    }
    return Futures.runAll(
        ranges, range -> ignoreDamage(startLoad(shard, range, priority, _ -> {})));
  }

  private CompletableFuture<Boolean> startLoad(
      Shard shard, ShardId range, Priority priority, Consumer<ResidentCell> addedCells) {
    return queue.registerLoad(
        shard,
        range,
        () ->
            queue.readContent(
                shard,
                range,
                countBytes(shard, range),
                content -> loadRange(shard, content, range, priority, addedCells)));
  }

  private ShardId chooseRange(Shard shard, long hash) {
    long spareBytes = shard.isDamaged() ? 0 : memory.getSpareBytes();
    long budgetBytes = spareBytes > 0 && fitsAllCells() ? Math.min(spareBytes, RANGE_BYTES) : 0;
    return findRange(
        shard,
        hash,
        range ->
            budgetBytes > 0
                && countBytes(shard, range) <= budgetBytes
                && !containsLoad(shard, range));
  }

  /** Returns the widest range around {@code hash} that is {@code accepted}, or only that hash. */
  private static ShardId findRange(Shard shard, long hash, Predicate<ShardId> accepted) {
    ShardId range = shard.getId();
    while (range.isSplittable() && !accepted.test(range)) {
      range = range.getChildContaining(hash);
    }
    return range;
  }

  private static boolean containsLoad(Shard shard, ShardId range) {
    return shard.getCache().getLoads().keySet().stream()
        .anyMatch(load -> range.containsHash(load.getStartHash()));
  }

  private long countBytes(Shard shard, ShardId range) {
    List<Layer> selected = shard.getRuns().selectLayers(range.getHashRange());
    return range.isSplittable() || layers.mayContain(selected, range.getStartHash())
        ? LayerStore.countBytes(Lists.transform(selected, layers::findOpened), range.getHashRange())
        : 0;
  }

  private CompletableFuture<Void> loadRange(
      Shard shard,
      ShardContent content,
      ShardId range,
      Priority priority,
      Consumer<ResidentCell> addedCells) {
    // A background load may have covered the range while this one was queued.
    if (shard.getCache().findFirstUnloadedHash(range.getStartHash()).orElse(Long.MAX_VALUE)
        >= range.getEndHash()) {
      return completedFuture(null);
    }
    return content
        .readMerged(scope, layers, range.getHashRange(), horizon, priority)
        .thenCompose(changes -> scope.compute(() -> CellState.buildStates(changes)))
        .thenAccept(states -> {
          shard.getCache().addLoadedRange(range.getHashRange(), states).forEach(addedCells);
          counters.increment(Counters.Event.RANGES_LOADED);
        });
  }
}
