package io.cellfleet.core.shard.memory;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.Counters;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.time.ExpiryHorizon;
import io.cellfleet.core.shard.ownership.OwnedShards;
import io.cellfleet.core.shard.ownership.Shard;
import io.cellfleet.core.spi.memory.MemoryPool;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.layer.LayerStore;
import io.cellfleet.core.storage.layer.ShardContent;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.state.CellState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Loads cells from a shard's layers.
 *
 * <p>A miss loads the widest hash range around the cell that fits a byte budget: normally the whole
 * shard, with one GET per layer, but only the cell's own blocks when it is large or memory is
 * short. Requests for a range that is being loaded share that load, so restore traffic is bounded
 * by the shard's size and not by the request rate.
 */
public final class CellLoader {
  private static final long RANGE_BYTES = 6 << 20;

  private static final Duration PREFETCH_INTERVAL = Duration.ofMillis(100);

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

  private int pendingLoadCount;

  public CellLoader(
      TaskScope scope,
      LayerStore layers,
      OwnedShards shards,
      ExpiryHorizon horizon,
      MemoryBudget memory,
      Counters counters) {
    this.scope = scope;
    this.layers = layers;
    this.shards = shards;
    this.horizon = horizon;
    this.memory = memory;
    this.counters = counters;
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
    return startLoad(shard, chooseRange(shard, hash), Priority.RESTORE);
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
        && memory.getSpareBytes() > countBytes(shard, shard.getId());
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
        ranges,
        range ->
            CorruptObjectException.handleWith(
                Futures.discardResult(startLoad(shard, range, priority)), _ -> {}));
  }

  private CompletableFuture<Boolean> startLoad(Shard shard, ShardId range, Priority priority) {
    Map<ShardId, CompletableFuture<Boolean>> loads = shard.getCache().getLoads();
    long bytes = countBytes(shard, range);
    long queuedNanos = scope.readNanos();
    var loaded = new CompletableFuture<Boolean>();
    loads.put(range, loaded);
    pendingLoadCount++;
    MemoryPool.Reservation reservation = memory.reserveIncomingState(bytes);
    var _ =
        memory
            .runBuffered(
                bytes,
                () ->
                    awaitMemory(queuedNanos)
                        .thenCompose(admitted ->
                            admitted
                                ? loadRange(shard, range, priority).thenApply(_ -> true)
                                : completedFuture(false)))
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
    long budgetBytes = shard.isDamaged() ? 0 : Math.clamp(memory.getSpareBytes(), 0, RANGE_BYTES);
    ShardId range = shard.getId();
    while (range.isSplittable()
        && (countBytes(shard, range) > budgetBytes || containsLoad(shard, range))) {
      range = range.getChildContaining(hash);
    }
    return range;
  }

  private static boolean containsLoad(Shard shard, ShardId range) {
    return shard.getCache().getLoads().keySet().stream()
        .anyMatch(load -> range.containsHash(load.getStartHash()));
  }

  private static long countBytes(Shard shard, ShardId range) {
    return LayerStore.countBytes(shard.getLayers(), range.getHashRange());
  }

  private CompletableFuture<Void> loadRange(Shard shard, ShardId range, Priority priority) {
    if (!shards.contains(shard)) {
      return completedFuture(null);
    }
    var content =
        new ShardContent(shard.getLayers(), shard.listUncheckpointedChanges(Long.MAX_VALUE));
    CompletableFuture<Void> load =
        content
            .readMerged(scope, layers, range.getHashRange(), horizon, priority)
            .thenCompose(changes -> scope.compute(() -> CellState.buildStates(changes)))
            .thenAccept(states -> {
              shard.getCache().addLoadedRange(range.getHashRange(), states);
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
