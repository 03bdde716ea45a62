package io.cellfleet.core.shard.memory;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import io.cellfleet.core.base.async.Counters;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.time.ExpiryHorizon;
import io.cellfleet.core.shard.ownership.OwnedShards;
import io.cellfleet.core.shard.ownership.ResidentCell;
import io.cellfleet.core.shard.ownership.Shard;
import io.cellfleet.core.spi.memory.MemoryPool;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.layer.LayerStore;
import io.cellfleet.core.storage.layer.Layers;
import io.cellfleet.core.storage.layer.ShardContent;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.state.CellState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Loads cells from a shard's layers.
 *
 * <p>If the fleet's cells fit in its memory, a miss loads the widest hash range around the cell
 * that fits a byte budget: normally the whole shard, with one GET per layer. Other ranges are
 * prefetched. Requests for a range that is being loaded share that load, so restore traffic is
 * bounded by the shard's size and not by the request rate.
 *
 * <p>Otherwise most stored cells are unused, so a miss loads only its own cell, and only {@link
 * ShardWarmer} reads ranges.
 */
public final class CellLoader {
  private static final long RANGE_BYTES = 6 << 20;

  private static final Duration PREFETCH_INTERVAL = Duration.ofMillis(100);

  /** Layers hold overwritten values too, so they can exceed the cells' heap size by this factor. */
  private static final double SPACE_AMPLIFICATION = 1.5;

  /** The requests for a damaged cell share one failed load for this long. */
  private static final Duration FAILURE_RETENTION = Duration.ofSeconds(5);

  /**
   * A load that has waited this long is dropped, so the backlog cannot outgrow the requests'
   * deadline.
   */
  private static final Duration MAX_QUEUE_DELAY = Duration.ofSeconds(4);

  /**
   * How long a load waits while {@code memory.isExhausted()}. Commands are refused in that state,
   * so the cells in use become evictable after about one commit.
   */
  private static final Duration MAX_EXHAUSTION_WAIT = Duration.ofMillis(500);

  private final TaskScope scope;
  private final LayerStore layers;
  private final OwnedShards shards;
  private final ExpiryHorizon horizon;
  private final MemoryBudget memory;
  private final Counters counters;

  private final IntSupplier nodeCount;
  private final ShardWarmer warmer;

  private int pendingLoadCount;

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
    this.warmer = new ShardWarmer(scope, shards, horizon, memory, this);
  }

  public void startTimers() {
    scope.repeatSequentially(PREFETCH_INTERVAL, this::prefetchOneShard);
  }

  public int getPendingLoadCount() {
    return pendingLoadCount;
  }

  /**
   * Completes with true when the caller should look for its cell again, and with false if the node
   * has too many loads, or no memory for this one. Fails with {@link CorruptObjectException} if a
   * block that may hold a cell with {@code hash} is damaged.
   */
  public CompletableFuture<Boolean> loadCell(Shard shard, long hash) {
    for (var load : shard.getCache().getLoads().entrySet()) {
      if (load.getKey().containsHash(hash)) {
        return load.getValue();
      }
    }
    if (!layers.mayContain(shard.getLayers(), hash)) {
      return startLoad(shard, findRange(shard, hash, _ -> false), Priority.RESTORE, _ -> {});
    }
    warmer.countMiss(shard);
    return startLoad(shard, chooseRange(shard, hash), Priority.RESTORE, _ -> {});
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
    return pendingLoadCount > 0;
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
        && !shard.isBusy()
        && memory.getSpareBytes() > countBytes(shard, shard.getId())
        && fitsAllCells();
  }

  /**
   * Returns whether the fleet has memory for all of its cells, if its other shards resemble this
   * node's. The spare memory of a node that has just started does not show that.
   */
  private boolean fitsAllCells() {
    double fleetBytes =
        shards.sumOverShards(shard -> Layers.sumBytes(shard.getLayers())) / shards.getShare();
    return fleetBytes / nodeCount.getAsInt() <= SPACE_AMPLIFICATION * memory.getLimitBytes();
  }

  /** Returns the widest range around {@code hash} that one load may read. */
  ShardId findWidestRange(Shard shard, long hash) {
    return findRange(shard, hash, range -> countBytes(shard, range) <= RANGE_BYTES);
  }

  /**
   * Loads {@code range}, unless it is being loaded, and passes on each cell that was not resident.
   */
  CompletableFuture<Void> loadInBackground(
      Shard shard, ShardId range, Consumer<ResidentCell> addedCells) {
    return shard.getCache().getLoads().containsKey(range)
        ? completedFuture(null)
        : ignoreDamage(startLoad(shard, range, Priority.RECOVERY, addedCells));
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
    Map<ShardId, CompletableFuture<Boolean>> loads = shard.getCache().getLoads();
    long bytes = countBytes(shard, range);
    long queuedNanos = scope.readNanos();
    var loaded = new CompletableFuture<Boolean>();
    loads.put(range, loaded);
    pendingLoadCount++;
    MemoryPool.Reservation reservation = memory.reserveIncomingState(bytes);
    Supplier<CompletableFuture<Boolean>> load =
        () ->
            awaitMemory(queuedNanos)
                .thenCompose(admitted ->
                    admitted
                        ? loadRange(shard, range, priority, addedCells).thenApply(_ -> true)
                        : completedFuture(false));
    // A new cell needs no read, so it does not wait behind loads that do.
    var _ =
        (bytes == 0 ? load.get() : memory.runBuffered(bytes, load))
            .whenComplete((started, failure) -> {
              pendingLoadCount--;
              reservation.close();
              if (failure == null) {
                loads.keySet().remove(range);
                loaded.complete(started);
              } else {
                scope.schedule(FAILURE_RETENTION, () -> loads.keySet().remove(range));
                loaded.completeExceptionally(failure);
              }
            });
    return loaded;
  }

  /**
   * Returns whether the load that was queued at {@code queuedNanos} may start. Waits up to {@code
   * MAX_EXHAUSTION_WAIT} for memory instead of failing at once, because otherwise the loads of the
   * same cells could be refused on every retry.
   */
  private CompletableFuture<Boolean> awaitMemory(long queuedNanos) {
    long startNanos = scope.readNanos();
    return scope
        .waitUntil(() ->
            !memory.isExhausted()
                || scope.hasElapsed(startNanos, MAX_EXHAUSTION_WAIT)
                || scope.hasElapsed(queuedNanos, MAX_QUEUE_DELAY))
        .thenApply(_ -> !memory.isExhausted() && !scope.hasElapsed(queuedNanos, MAX_QUEUE_DELAY));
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
    return range.isSplittable() || layers.mayContain(shard.getLayers(), range.getStartHash())
        ? LayerStore.countBytes(
            Lists.transform(shard.getLayers(), layers::findOpened), range.getHashRange())
        : 0;
  }

  private CompletableFuture<Void> loadRange(
      Shard shard, ShardId range, Priority priority, Consumer<ResidentCell> addedCells) {
    // A background load may have covered the range while this one was queued.
    if (!shards.contains(shard)
        || shard.getCache().findFirstUnloadedHash(range.getStartHash()).orElse(Long.MAX_VALUE)
            >= range.getEndHash()) {
      return completedFuture(null);
    }
    var content =
        new ShardContent(shard.getLayers(), shard.listUncheckpointedChanges(Long.MAX_VALUE));
    CompletableFuture<Void> load =
        content
            .readMerged(scope, layers, range.getHashRange(), horizon, priority)
            .thenCompose(changes -> scope.compute(() -> CellState.buildStates(changes)))
            .thenAccept(states -> {
              shard.getCache().addLoadedRange(range.getHashRange(), states).forEach(addedCells);
              counters.increment(Counters.Event.RANGES_LOADED);
            });
    return CorruptObjectException.handleWith(
        load,
        corruption -> {
          boolean layersReplaced =
              !shards.contains(shard)
                  || shard.isFrozen()
                  || !shard.getLayers().containsAll(content.layers());
          if (layersReplaced) {
            return;
          }
          // Later loads read single cells, so the damage fails only the cells of the damaged block.
          shard.markDamaged(corruption);
          if (!range.isSplittable()) {
            throw corruption;
          }
        });
  }
}
