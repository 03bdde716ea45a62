package io.cellfleet.core.operations.history;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.async.WeightedSemaphore;
import io.cellfleet.core.shard.memory.MemoryBudget;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Bounds the bytes that all consumers of one feed read and decode at a time. A read that exceeds
 * the capacity, such as that of a large cell, runs alone, after cells have been evicted for it.
 *
 * <p>Not thread-safe. The event loop owns each instance.
 */
public final class FeedReadLimiter {
  /** An incarnation that ends during an eviction never reports its completion. */
  private static final Duration EVICTION_TIMEOUT = Duration.ofSeconds(2);

  private final TaskScope scope;
  private final long capacityBytes;
  private final Supplier<Optional<MemoryBudget>> currentBudget;
  private final WeightedSemaphore reads;

  /** {@code currentBudget} yields the budget of the process's cells, if it has any. */
  FeedReadLimiter(
      TaskScope scope, long capacityBytes, Supplier<Optional<MemoryBudget>> currentBudget) {
    this.scope = scope;
    this.capacityBytes = capacityBytes;
    this.currentBudget = currentBudget;
    this.reads = new WeightedSemaphore(capacityBytes);
  }

  /** Starts {@code read}, which fetches {@code bytes}, once there is memory for it. */
  <T> CompletableFuture<T> runRead(long bytes, Supplier<CompletableFuture<T>> read) {
    return reads.submit(bytes, () -> bytes <= capacityBytes ? read.get() : runLarge(bytes, read));
  }

  private <T> CompletableFuture<T> runLarge(long bytes, Supplier<CompletableFuture<T>> read) {
    var finished = new CompletableFuture<Void>();
    return currentBudget
        .get()
        .map(budget -> evictCells(budget, bytes, finished))
        .orElseGet(() -> completedFuture(true))
        .thenCompose(_ -> read.get())
        .whenComplete((_, _) -> finished.complete(null));
  }

  /** Keeps the memory of the evicted cells free until {@code finished} completes. */
  private CompletableFuture<Boolean> evictCells(
      MemoryBudget budget, long bytes, CompletableFuture<Void> finished) {
    var evicted = new CompletableFuture<Boolean>();
    scope.spawn(
        budget.runAfterEviction(
            bytes,
            () -> {
              evicted.complete(true);
              return finished;
            }));
    return scope.limitWait(evicted, EVICTION_TIMEOUT, false);
  }
}
