package io.cellfleet.executor;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Stops cell code that allocates much before it takes the last of the heap, where one of the node's
 * own allocations would fail and end the process. The {@link Watchdog} is too late for that: a
 * worker can allocate hundreds of megabytes between two ticks.
 *
 * <p>Invariant: a cell is blamed only if the reserve is still in use after a full collection. Each
 * worker owns one instance.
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
  private static final int MAX_SAMPLE_INTERVAL = 32;

  /** The allocation between two measurements of the heap. */
  private static final long MEASUREMENT_BYTES = 1 << 20;

  /** The time that the collector gets to free the reserve by itself, which is usually cheaper. */
  private static final Duration COLLECTION_DELAY = Duration.ofMillis(50);

  /** Well below the timeout of a call, which would quarantine its cell. */
  private static final Duration WAIT_TIMEOUT = Duration.ofMillis(500);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(1);
  private static final Lock COLLECTION_LOCK = new ReentrantLock();

  private int sampleInterval = 1;
  private int remainingCheckCount = 1;

  /** The worker's allocated bytes at the call's first sample, or -1 before it. */
  private long initialBytes = -1;

  private long measuredBytes;

  /** Whether the call has waited for the collector. The event loop may read it. */
  private volatile boolean delayed;

  /**
   * The error that this guard has thrown into the current call, which cell code may have caught.
   */
  private @Nullable OutOfMemoryError failure;

  /** Called between invocations. */
  void resetCall() {
    failure = null;
    sampleInterval = 1;
    remainingCheckCount = 1;
    initialBytes = -1;
    if (delayed) {
      delayed = false;
    }
  }

  /** Returns and forgets the error that the calling thread's guard has thrown, if any. */
  static Optional<Throwable> takeFailure() {
    if (!(Thread.currentThread() instanceof WorkerThread worker)) {
      return Optional.empty();
    }
    HeapGuard guard = worker.getHeapGuard();
    Optional<Throwable> taken = Optional.ofNullable(guard.failure);
    guard.failure = null;
    return taken;
  }

  boolean isCallDelayed() {
    return delayed;
  }

  /** Called at each cancellation check. May wait, or throw {@link OutOfMemoryError}. */
  void countCheck() {
    if (--remainingCheckCount <= 0) {
      sampleAllocation();
    }
  }

  private void sampleAllocation() {
    long allocatedBytes = THREADS.getCurrentThreadAllocatedBytes();
    if (initialBytes < 0) {
      initialBytes = allocatedBytes;
      measuredBytes = allocatedBytes;
    }
    boolean measurementDue = allocatedBytes - measuredBytes >= MEASUREMENT_BYTES;
    sampleInterval = measurementDue ? 1 : Math.min(2 * sampleInterval, MAX_SAMPLE_INTERVAL);
    remainingCheckCount = sampleInterval;
    if (measurementDue) {
      measuredBytes = allocatedBytes;
      waitForReserve(allocatedBytes - initialBytes);
    }
  }

  /** Waits until the reserve is free, or throws. The call has allocated {@code callBytes}. */
  void waitForReserve(long callBytes) {
    long startNanos = System.nanoTime();
    while (isReserveInUse() && !Thread.currentThread().isInterrupted()) {
      delayed = true;
      long waitedNanos = System.nanoTime() - startNanos;
      // One call fails at a time, since its memory may be enough for the others.
      if (waitedNanos >= COLLECTION_DELAY.toNanos() && COLLECTION_LOCK.tryLock()) {
        try {
          System.gc();
          if (isReserveInUse()) {
            failure =
                callBytes < HEAP_BYTES / 8
                    ? new SharedShortageError()
                    : new OutOfMemoryError(
                        "The call allocated %d bytes, and the node's heap is nearly full"
                            .formatted(callBytes));
            throw failure;
          }
        } finally {
          COLLECTION_LOCK.unlock();
        }
      } else if (waitedNanos >= WAIT_TIMEOUT.toNanos()) {
        failure = new SharedShortageError();
        throw failure;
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
