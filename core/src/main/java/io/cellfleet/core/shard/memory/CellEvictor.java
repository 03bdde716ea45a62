package io.cellfleet.core.shard.memory;

import io.cellfleet.core.base.async.Counters;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.time.ExpiryHorizon;
import io.cellfleet.core.shard.ownership.CellCache;
import io.cellfleet.core.shard.ownership.OwnedShards;
import io.cellfleet.core.shard.ownership.ResidentCell;
import io.cellfleet.core.shard.ownership.Shard;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.CellPages;
import io.cellfleet.core.storage.state.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Predicate;

/**
 * Evicts idle cells while the node is above its high watermark, and drops expired idempotency
 * records.
 *
 * <p>It evicts the sampled cells with the highest product of idle time and size. Plain LRU would
 * evict thousands of small cells for one large one, and each of them would cost a load. A large
 * cell first loses only its least recently used pages.
 */
public final class CellEvictor {
  private static final Duration EVICTION_INTERVAL = Duration.ofMillis(50);
  private static final Duration SWEEP_INTERVAL = Duration.ofMillis(500);
  private static final Duration WORKING_SET_AGE = Duration.ofSeconds(5);

  /** Each round evicts at most a quarter of a sample, so that it reaches no cell in use. */
  private static final int MAX_ROUND_COUNT = 3;

  /** Above this size, the cost of loading a cell again grows as fast as the memory it frees. */
  private static final long MAX_SCORED_BYTES = 128 << 10;

  /** Ordered by descending score. */
  private record Candidate(Shard shard, ResidentCell cell, double score)
      implements Comparable<Candidate> {
    @Override
    public int compareTo(Candidate other) {
      return Double.compare(other.score, score);
    }
  }

  /** A cell in use would be reloaded for each command, so it stays unless the excess is large. */
  private static final Duration MIN_IDLE_TIME = Duration.ofMillis(300);

  private static final long MAX_EXCESS_BYTES = 1 << 20;

  private final TaskScope scope;
  private final OwnedShards shards;
  private final MemoryBudget memory;
  private final ExpiryHorizon horizon;
  private final Predicate<CellId> isBusy;
  private final int pageBytes;
  private final Counters counters;
  private final Map<Shard, Long> workingSetBytes = new LinkedHashMap<>();
  private int sweepCount;

  public CellEvictor(
      TaskScope scope,
      OwnedShards shards,
      MemoryBudget memory,
      ExpiryHorizon horizon,
      Predicate<CellId> isBusy,
      int pageBytes,
      Counters counters) {
    this.isBusy = isBusy;
    this.pageBytes = pageBytes;
    this.scope = scope;
    this.shards = shards;
    this.memory = memory;
    this.horizon = horizon;
    this.counters = counters;
  }

  public void startTimers() {
    scope.repeat(
        EVICTION_INTERVAL,
        () -> {
          evictCells();
          memory.updateExhaustion();
        });
    scope.repeat(SWEEP_INTERVAL, this::sweepNextShard);
  }

  /** Returns the bytes of the cells that had just been used when their shard was last swept. */
  public long getWorkingSetBytes() {
    return shards.sumOverShards(shard -> workingSetBytes.getOrDefault(shard, 0L));
  }

  private void evictCells() {
    for (int round = 0; round < MAX_ROUND_COUNT && memory.getExcessBytes() > 0; round++) {
      evictFromSample(memory.getExcessBytes());
    }
  }

  private void evictFromSample(long excessBytes) {
    var candidates =
        new PriorityQueue<>(
            sampleCandidates(excessBytes < MAX_EXCESS_BYTES ? MIN_IDLE_TIME : Duration.ZERO));
    int retainedCount = candidates.size() * 3 / 4;
    while (excessBytes > 0 && candidates.size() > retainedCount) {
      Candidate candidate = candidates.remove();
      excessBytes -= evictCellOrPages(candidate.shard(), candidate.cell());
      counters.increment(Counters.Event.CELLS_EVICTED);
    }
  }

  /** Returns the bytes that this has freed. */
  private long evictCellOrPages(Shard shard, ResidentCell cell) {
    long heapBytes = cell.getHeapBytes();
    Table data = cell.getAppliedState().data();
    if (PageLoader.isWorthPaging(data.getEncodedBytes(), pageBytes)
        && CellPages.exceedsPageSize(data.countEvictableBytes(), pageBytes)
        && PageLoader.isStoredInPages(shard, cell.getId().hash())) {
      shard.getCache().evictPages(cell);
      return heapBytes - cell.getHeapBytes();
    }
    shard.getCache().evictCell(cell);
    return heapBytes;
  }

  /** Returns the evictable cells of a random sample. */
  private List<Candidate> sampleCandidates(Duration minIdleTime) {
    long nowNanos = scope.readNanos();
    List<Candidate> candidates = new ArrayList<>();
    for (CellSample sample : CellSample.sampleShards(shards, scope.getRandom())) {
      CellCache cache = sample.shard().getCache();
      for (ResidentCell cell : sample.cells()) {
        long idleNanos = cell.getIdleNanos(nowNanos);
        if (idleNanos >= minIdleTime.toNanos()
            && cache.isEvictable(cell)
            && !isBusy.test(cell.getId())) {
          double score = (double) idleNanos * Math.min(cell.getHeapBytes(), MAX_SCORED_BYTES);
          candidates.add(new Candidate(sample.shard(), cell, score));
        }
      }
    }
    return candidates;
  }

  private void sweepNextShard() {
    workingSetBytes.keySet().removeIf(shard -> !shards.contains(shard));
    List<Shard> owned = shards.listShards();
    if (!owned.isEmpty()) {
      Shard shard = owned.get(Math.floorMod(sweepCount++, owned.size()));
      shard.getCache().expireReplies(horizon.getDateSeconds());
      long nowNanos = scope.readNanos();
      workingSetBytes.put(
          shard,
          shard.getCache().getCells().stream()
              .filter(cell -> cell.getIdleNanos(nowNanos) < WORKING_SET_AGE.toNanos())
              .mapToLong(ResidentCell::getHeapBytes)
              .sum());
    }
  }
}
