package io.cellfleet.executor;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Stops cell code that allocates much before it takes the last of the heap, where one of the node's
 * own allocations would fail and end the process. The {@link Watchdog} is too late for that: a
 * worker can allocate hundreds of megabytes between two ticks.
 *
 * <p>Invariant: a call fails only if the reserve is still in use after a full collection, so
 * garbage merely delays it. Each worker owns one instance.
 */
final class HeapGuard {
  /** The heap is full, but not through this call, which may therefore be repeated. */
  static final class SharedShortageError extends OutOfMemoryError {
    private static final long serialVersionUID = 1;
  }

  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();
  private static final long RESERVE_BYTES =
      Math.max(HEAP_BYTES / 16, Math.min(48 << 20, HEAP_BYTES / 8));

  /** The number of checks between two samples of the worker's allocation, while that is low. */
  private static final int SAMPLE_INTERVAL = 32;

  /** The allocation between two measurements of the heap. */
  private static final long MEASUREMENT_BYTES = 1 << 20;

  /** The time that the collector gets to free the reserve by itself, which is usually cheaper. */
  private static final Duration COLLECTION_DELAY = Duration.ofMillis(50);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(1);
  private static final Lock COLLECTION_LOCK = new ReentrantLock();

  private int remainingCheckCount = SAMPLE_INTERVAL;

  /** The worker's allocated bytes at the call's first sample, or -1 before it. */
  private long initialBytes = -1;

  private long measuredBytes;

  /** Called between invocations. */
  void resetCall() {
    remainingCheckCount = SAMPLE_INTERVAL;
    initialBytes = -1;
  }

  /** Called at each cancellation check. May wait, or throw {@link OutOfMemoryError}. */
  void countCheck() {
    if (--remainingCheckCount <= 0) {
      sampleAllocation();
    }
  }

  private void sampleAllocation() {
    remainingCheckCount = SAMPLE_INTERVAL;
    long allocatedBytes = THREADS.getCurrentThreadAllocatedBytes();
    if (initialBytes < 0) {
      initialBytes = allocatedBytes;
      measuredBytes = allocatedBytes;
      remainingCheckCount = 1;
    } else if (allocatedBytes - measuredBytes >= MEASUREMENT_BYTES) {
      measuredBytes = allocatedBytes;
      remainingCheckCount = 1;
      waitForReserve(allocatedBytes - initialBytes);
    }
  }

  private static void waitForReserve(long callBytes) {
    long startNanos = System.nanoTime();
    while (isReserveInUse() && !Thread.currentThread().isInterrupted()) {
      // One call fails at a time, since its memory may be enough for the others.
      if (System.nanoTime() - startNanos >= COLLECTION_DELAY.toNanos()
          && COLLECTION_LOCK.tryLock()) {
        try {
          System.gc();
          if (isReserveInUse()) {
            throw callBytes < HEAP_BYTES / 8
                ? new SharedShortageError()
                : new OutOfMemoryError(
                    "The call allocated %d bytes, and the node's heap is nearly full"
                        .formatted(callBytes));
          }
        } finally {
          COLLECTION_LOCK.unlock();
        }
      } else {
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      }
    }
  }

  private static boolean isReserveInUse() {
    Runtime runtime = Runtime.getRuntime();
    return runtime.totalMemory() - runtime.freeMemory() > HEAP_BYTES - RESERVE_BYTES;
  }
}
