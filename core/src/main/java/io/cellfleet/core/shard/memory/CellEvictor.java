package io.cellfleet.core.shard.memory;

import io.cellfleet.core.base.async.Counters;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.time.ExpiryHorizon;
import io.cellfleet.core.shard.ownership.CellCache;
import io.cellfleet.core.shard.ownership.OwnedShards;
import io.cellfleet.core.shard.ownership.ResidentCell;
import io.cellfleet.core.shard.ownership.Shard;
import io.cellfleet.core.storage.state.CellId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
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
 * evict thousands of small cells for one large one, and each of them would cost a load.
 */
public final class CellEvictor {
  private static final Duration EVICTION_INTERVAL = Duration.ofMillis(50);
  private static final Duration SWEEP_INTERVAL = Duration.ofMillis(500);
  private static final Duration WORKING_SET_AGE = Duration.ofSeconds(5);

  /** Enough to include several of the rare large cells that hold most of the bytes. */
  private static final int MIN_SAMPLE_COUNT = 2_000;

  /** Above this size, the cost of loading a cell again grows as fast as the memory it frees. */
  private static final long MAX_SCORED_BYTES = 128 << 10;

  /** Ordered by descending score. */
  private record Candidate(CellCache cache, ResidentCell cell, double score)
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
  private final Counters counters;
  private final Map<Shard, Long> workingSetBytes = new LinkedHashMap<>();
  private int sweepCount;

  public CellEvictor(
      TaskScope scope,
      OwnedShards shards,
      MemoryBudget memory,
      ExpiryHorizon horizon,
      Predicate<CellId> isBusy,
      Counters counters) {
    this.isBusy = isBusy;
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
    long excessBytes = memory.getExcessBytes();
    if (excessBytes <= 0) {
      return;
    }
    var candidates =
        new PriorityQueue<>(
            sampleCandidates(excessBytes < MAX_EXCESS_BYTES ? MIN_IDLE_TIME : Duration.ZERO));
    int retainedCount = candidates.size() / 2;
    while (excessBytes > 0 && candidates.size() > retainedCount) {
      Candidate candidate = candidates.remove();
      candidate.cache().evictCell(candidate.cell());
      counters.increment(Counters.Event.CELLS_EVICTED);
      excessBytes -= candidate.cell().getHeapBytes();
    }
  }

  /** Returns the evictable cells of randomly chosen shards. */
  private List<Candidate> sampleCandidates(Duration minIdleTime) {
    List<Shard> owned = new ArrayList<>(shards.listShards());
    Collections.shuffle(owned, scope.getRandom());
    long nowNanos = scope.readNanos();
    List<Candidate> candidates = new ArrayList<>();
    for (int index = 0; index < owned.size() && candidates.size() < MIN_SAMPLE_COUNT; index++) {
      CellCache cache = owned.get(index).getCache();
      for (ResidentCell cell : cache.getCells()) {
        long idleNanos = nowNanos - cell.getAccessNanos();
        if (idleNanos >= minIdleTime.toNanos()
            && cache.isEvictable(cell)
            && !isBusy.test(cell.getId())) {
          double score = (double) idleNanos * Math.min(cell.getHeapBytes(), MAX_SCORED_BYTES);
          candidates.add(new Candidate(cache, cell, score));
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
      long cutoffNanos = scope.readNanos() - WORKING_SET_AGE.toNanos();
      workingSetBytes.put(
          shard,
          shard.getCache().getCells().stream()
              .filter(cell -> cell.getAccessNanos() > cutoffNanos)
              .mapToLong(ResidentCell::getHeapBytes)
              .sum());
    }
  }
}
