package io.cellfleet.core.shard.memory;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.shard.ownership.OwnedShards;
import io.cellfleet.core.shard.ownership.Shard;
import io.cellfleet.core.spi.memory.MemoryPool;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.layer.LayerStore;
import io.cellfleet.core.storage.layer.ShardContent;
import io.cellfleet.core.storage.ownership.ShardId;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Runs the loads of cells and pages within the node's memory.
 *
 * <p>Invariant: a load is registered in its shard's cache from before it captures the shard's
 * content until it has finished, so nothing in its hash range is evicted meanwhile.
 *
 * <p>Not thread-safe. The node's event loop owns each instance.
 */
final class LoadQueue {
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
  private final MemoryBudget memory;
  private int pendingCount;

  LoadQueue(TaskScope scope, LayerStore layers, OwnedShards shards, MemoryBudget memory) {
    this.scope = scope;
    this.layers = layers;
    this.shards = shards;
    this.memory = memory;
  }

  int getPendingCount() {
    return pendingCount;
  }

  /** Registers {@code load} as the load of {@code range}, which must have none, and starts it. */
  CompletableFuture<Boolean> registerLoad(
      Shard shard, ShardId range, Supplier<CompletableFuture<Boolean>> load) {
    Map<ShardId, CompletableFuture<Boolean>> loads = shard.getCache().getLoads();
    var loaded = new CompletableFuture<Boolean>();
    loads.put(range, loaded);
    pendingCount++;
    var _ =
        load.get()
            .whenComplete((started, failure) -> {
              pendingCount--;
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
   * Passes the shard's content to {@code reader} once there is memory for {@code bytes} of it.
   * Returns false if there is none in time. Fails with {@link CorruptObjectException} only if
   * {@code range} is a single hash.
   */
  CompletableFuture<Boolean> readContent(
      Shard shard,
      ShardId range,
      long bytes,
      Function<ShardContent, CompletableFuture<Void>> reader) {
    long queuedNanos = scope.readNanos();
    MemoryPool.Reservation reservation = memory.reserveIncomingState(bytes);
    Supplier<CompletableFuture<Boolean>> read =
        () ->
            awaitMemory(queuedNanos)
                .thenCompose(admitted ->
                    admitted && shards.contains(shard)
                        ? runReader(shard, range, bytes, reader).thenApply(_ -> true)
                        : completedFuture(admitted));
    // A new cell needs no read, so it does not wait behind loads that do.
    return (bytes == 0 ? read.get() : memory.runBuffered(bytes, read))
        .whenComplete((_, _) -> reservation.close());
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

  private CompletableFuture<Void> runReader(
      Shard shard,
      ShardId range,
      long bytes,
      Function<ShardContent, CompletableFuture<Void>> reader) {
    var content =
        new ShardContent(
            shard.getRuns().selectLayers(range.getHashRange()),
            shard.listUncheckpointedChanges(Long.MAX_VALUE));
    return CorruptObjectException.handleWith(
        // A load holds its memory while its reads are retried.
        layers.limitRetries(
            reader.apply(content), content.layers(), () -> memory.hasWaitersBehind(bytes)),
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
