package io.cellfleet.core.shard.memory;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.time.ExpiryHorizon;
import io.cellfleet.core.shard.ownership.OwnedShards;
import io.cellfleet.core.shard.ownership.ResidentCell;
import io.cellfleet.core.shard.ownership.Shard;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.IdempotencyRecords;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Reads a shard once in wide ranges if it has arrived without its cells in use, as after a crash,
 * and the node has no room for all of its cells. That takes far fewer GETs than loading those cells
 * singly. Each loaded cell gets the idle time of its latest command, so eviction keeps the right
 * ones.
 *
 * <p>Not thread-safe. The node's event loop owns each instance.
 */
final class ShardWarmer {
  /** A shard is read if that transfers at most this many bytes for each load that it saves. */
  private static final long BYTES_PER_MISS = 512 << 10;

  /** Later misses are first requests to dormant cells, which predict no further ones. */
  private static final Duration OBSERVATION_PERIOD = Duration.ofSeconds(5);

  /** Dates of commands are coarse, so a loaded cell must not displace one that is in use. */
  private static final Duration MIN_IDLE_TIME = Duration.ofSeconds(8);

  private static final Duration CHECK_INTERVAL = Duration.ofMillis(20);
  private static final int MAX_CONCURRENT_LOADS = 4;

  private static final class Progress {
    final long arrivalNanos;
    final Set<Long> requestedHashes = new HashSet<>();
    int runningCount;
    long missCount;
    long nextHash;

    Progress(Shard shard, long arrivalNanos) {
      this.arrivalNanos = arrivalNanos;
      this.nextHash = shard.getId().getStartHash();
      // A cell that was written just before the shard arrived will probably be requested again.
      this.missCount =
          shard.getRecord().getInlineChangesList().stream()
              .map(CellId::of)
              .filter(cell -> !shard.getCache().isResident(cell))
              .distinct()
              .count();
    }
  }

  private final TaskScope scope;
  private final OwnedShards shards;
  private final ExpiryHorizon horizon;
  private final MemoryBudget memory;
  private final CellLoader loader;

  /** Has the shards that are being observed or read. */
  private final Map<Shard, Progress> progressByShard = new LinkedHashMap<>();

  private int runningCount;

  ShardWarmer(
      TaskScope scope,
      OwnedShards shards,
      ExpiryHorizon horizon,
      MemoryBudget memory,
      CellLoader loader) {
    this.scope = scope;
    this.shards = shards;
    this.horizon = horizon;
    this.memory = memory;
    this.loader = loader;
    shards.addListener(route -> observeShard(ShardId.of(route)));
  }

  void countMiss(Shard shard) {
    Progress progress = progressByShard.get(shard);
    if (progress != null) {
      progress.missCount++;
    }
  }

  /** Notes that a request waits for the cell with {@code hash}, so that a wide read keeps it. */
  void recordRequest(Shard shard, long hash) {
    Progress progress = progressByShard.get(shard);
    if (progress != null) {
      progress.requestedHashes.add(hash);
    }
  }

  boolean isRequested(Shard shard, long hash) {
    Progress progress = progressByShard.get(shard);
    return progress != null && progress.requestedHashes.contains(hash);
  }

  private void observeShard(ShardId id) {
    Shard shard = shards.findShard(id.getStartHash());
    if (shard != null && !shard.getCache().isComplete() && !progressByShard.containsKey(shard)) {
      if (progressByShard.isEmpty()) {
        scope.schedule(CHECK_INTERVAL, this::startLoads);
      }
      progressByShard.put(shard, new Progress(shard, scope.readNanos()));
    }
  }

  private void startLoads() {
    progressByShard
        .entrySet()
        .removeIf(entry ->
            entry.getValue().runningCount == 0 && isFinished(entry.getKey(), entry.getValue()));
    while (runningCount < MAX_CONCURRENT_LOADS && memory.hasRoomForOptionalLoad()) {
      var next =
          progressByShard.entrySet().stream()
              .filter(entry ->
                  savesLoads(entry.getKey(), entry.getValue())
                      && !isFinished(entry.getKey(), entry.getValue()))
              .max(
                  Comparator.comparingDouble(
                      entry -> computeMissDensity(entry.getKey(), entry.getValue())))
              .orElse(null);
      if (next == null) {
        break;
      }
      runningCount++;
      Progress progress = next.getValue();
      progress.runningCount++;
      scope.spawn(
          loadNextRange(next.getKey(), progress)
              .thenRun(() -> {
                runningCount--;
                progress.runningCount--;
              }));
    }
    if (!progressByShard.isEmpty()) {
      scope.schedule(CHECK_INTERVAL, this::startLoads);
    }
  }

  private boolean isFinished(Shard shard, Progress progress) {
    return !shards.contains(shard)
        || shard.isDamaged()
        || shard.getCache().findFirstUnloadedHash(progress.nextHash).isEmpty()
        || (scope.hasElapsed(progress.arrivalNanos, OBSERVATION_PERIOD)
            && !savesLoads(shard, progress));
  }

  private static double computeMissDensity(Shard shard, Progress progress) {
    return progress.missCount / (1.0 + shard.getRuns().getTotalBytes());
  }

  private static boolean savesLoads(Shard shard, Progress progress) {
    return shard.getRuns().getTotalBytes() <= progress.missCount * BYTES_PER_MISS;
  }

  private CompletableFuture<Void> loadNextRange(Shard shard, Progress progress) {
    Optional<Long> hash = shard.getCache().findFirstUnloadedHash(progress.nextHash);
    if (hash.isEmpty()) {
      return completedFuture(null);
    }
    ShardId range = loader.findWidestRange(shard, hash.get());
    progress.nextHash = range.getEndHash();
    // Skip a large cell, of which a request loads only the pages that it needs.
    return range.isSplittable()
        ? loader.loadInBackground(shard, range, this::estimateAccess)
        : completedFuture(null);
  }

  /** A cell without an idempotency record may have been queried until the shard arrived. */
  private void estimateAccess(ResidentCell cell) {
    long idleSeconds =
        Math.clamp(
            horizon.getStampSeconds()
                - IdempotencyRecords.findLatestEpochStartSeconds(cell.getAppliedState()),
            MIN_IDLE_TIME.toSeconds(),
            ExpiryHorizon.RETENTION.toSeconds());
    cell.recordAccess(scope.readNanos() - Duration.ofSeconds(idleSeconds).toNanos());
  }
}
