package io.cellfleet.server;

import io.cellfleet.executor.ProcessMemory;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Grows the heap before a node serves requests.
 *
 * <p>ZGC commits memory on whichever thread allocates, and that thread then takes the page faults.
 * On a virtual machine, that stalls the event loop for over 100 ms at a time. Large arrays commit
 * and touch the memory beforehand, and the next collection frees it for other threads. {@code
 * -XX:+AlwaysPreTouch} would need the size in advance, and would prolong every restart.
 *
 * <p>A commit delays safepoints, so this must not run while the node serves requests. {@code
 * journal/tail-latency.md} and {@code journal/dense-deploy.md} have the measurements.
 */
public final class HeapPreallocator {
  private static final Logger LOG = LoggerFactory.getLogger(HeapPreallocator.class);

  /** Leaves room for the garbage of a transfer, and for that between two collections. */
  private static final double HEAP_BYTES_PER_STATE_BYTE = 2.5;

  /** Small, because every thread that needs a safepoint waits for the array being committed. */
  private static final int ARRAY_BYTES = 8 << 20;

  /** Each thread can exceed the target by one array. */
  private static final int MAX_THREAD_COUNT = 4;

  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private HeapPreallocator() {}

  /** Grows the heap by the amount that every node needs. */
  public static CompletableFuture<Void> preallocateHeap() {
    return allocateWhile(bytes -> bytes < ProcessMemory.INITIAL_HEAP_BYTES, /* threadCount= */ 1)
        .thenRun(() -> {});
  }

  /**
   * Grows the heap until it can hold {@code stateBytes} of cells, {@code cancellation} is done, or
   * {@link #TIMEOUT}.
   */
  static CompletableFuture<Void> prepareForState(long stateBytes, Future<?> cancellation) {
    Runtime runtime = Runtime.getRuntime();
    long targetBytes =
        Math.min(
            (long) (HEAP_BYTES_PER_STATE_BYTE * stateBytes), ProcessMemory.MAX_PREALLOCATED_BYTES);
    if (runtime.totalMemory() >= targetBytes) {
      return CompletableFuture.completedFuture(null);
    }
    int threadCount = Math.clamp(runtime.availableProcessors() / 2, 1, MAX_THREAD_COUNT);
    return allocateWhile(
            _ -> runtime.totalMemory() < targetBytes && !cancellation.isDone(), threadCount)
        .thenAccept(grownBytes ->
            LOG.info("Grew the heap by {} MiB for the cells of a peer", grownBytes >> 20));
  }

  /**
   * Allocates while {@code condition} holds for the bytes so far. Frees them, and returns their
   * number.
   */
  private static CompletableFuture<Long> allocateWhile(LongPredicate condition, int threadCount) {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    // A collection would otherwise free the arrays, and the next ones would reuse their memory.
    Queue<byte[]> retainedArrays = new ConcurrentLinkedQueue<>();
    Runnable allocation =
        () -> {
          while (condition.test((long) retainedArrays.size() * ARRAY_BYTES)
              && System.nanoTime() - deadlineNanos < 0) {
            retainedArrays.add(new byte[ARRAY_BYTES]);
          }
        };
    return CompletableFuture.allOf(
            Stream.generate(() -> runInBackground(allocation))
                .limit(threadCount)
                .toArray(CompletableFuture<?>[]::new))
        .thenCompose(_ -> {
          long grownBytes = (long) retainedArrays.size() * ARRAY_BYTES;
          retainedArrays.clear();
          // Some arrays are in the old generation, which is collected rarely.
          return runInBackground(ManagementFactory.getMemoryMXBean()::gc)
              .thenApply(_ -> grownBytes);
        });
  }

  private static CompletableFuture<Void> runInBackground(Runnable task) {
    return CompletableFuture.runAsync(
        task, Thread.ofPlatform().name("heap-preallocator").daemon()::start);
  }
}
