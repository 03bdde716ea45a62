package io.cellfleet.executor;

import java.util.function.Supplier;

/**
 * Stops the attempt of a task before it takes the last of the heap, as {@link HeapGuard} stops a
 * call. The JVM does not count a virtual thread's allocation, so this guard samples the heap's
 * usage, and cannot tell which attempt retains the memory. The attempt fails, and is retried.
 *
 * <p>Each attempt's thread owns one instance.
 */
final class TaskHeapGuard {
  private static final ScopedValue<TaskHeapGuard> CURRENT = ScopedValue.newInstance();

  /** The number of checks between two samples, while the heap's usage grows slowly. */
  private static final int MAX_SAMPLE_INTERVAL = 32;

  private static final long FAST_GROWTH_BYTES = 1 << 20;

  private int sampleInterval = 1;
  private int remainingCheckCount = 1;
  private long sampledBytes;

  private TaskHeapGuard() {}

  static <T> T runAttempt(Supplier<T> attempt) {
    return ScopedValue.where(CURRENT, new TaskHeapGuard()).call(attempt::get);
  }

  /** Called at each cancellation check. In an attempt, it may wait or throw an error. */
  static void countCheck() {
    if (CURRENT.isBound()) {
      TaskHeapGuard guard = CURRENT.get();
      if (--guard.remainingCheckCount <= 0) {
        guard.sampleHeap();
      }
    }
  }

  private void sampleHeap() {
    long usedBytes = HeapGuard.getUsedBytes();
    sampleInterval =
        usedBytes - sampledBytes >= FAST_GROWTH_BYTES
            ? 1
            : Math.min(2 * sampleInterval, MAX_SAMPLE_INTERVAL);
    remainingCheckCount = sampleInterval;
    sampledBytes = usedBytes;
    if (usedBytes > ProcessMemory.MAX_USED_HEAP_BYTES) {
      waitForReserve();
    }
  }

  /** An attempt that ignores its timeout's interrupt must wait too. */
  private static void waitForReserve() {
    boolean wasInterrupted = Thread.interrupted();
    try {
      new HeapGuard().waitForReserve(/* callBytes= */ 0);
    } catch (HeapGuard.SharedShortageError _) {
      throw new OutOfMemoryError("The attempt was stopped, because the node's heap is nearly full");
    } finally {
      if (wasInterrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }
}
