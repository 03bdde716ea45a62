package io.cellfleet.executor;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.lang.ref.SoftReference;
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
 * <p>Invariant: a call is stopped only if the reserve is still in use after a full collection or a
 * timeout. Its cell is blamed only if its end frees {@link
 * ProcessMemory#ATTRIBUTION_THRESHOLD_BYTES} more than other calls can account for. Each worker
 * owns one instance.
 */
final class HeapGuard {
  /** The heap is full, but not through this call, which may therefore be repeated. */
  static final class SharedShortageError extends OutOfMemoryError {
    private static final long serialVersionUID = 1;
  }

  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  /** The number of checks between two samples of the worker's allocation, while that is low. */
  private static final int MAX_SAMPLE_INTERVAL = 32;

  /** The allocation between two measurements of the heap. */
  private static final long MEASUREMENT_BYTES = 1 << 20;

  /** The time that the collector gets to free the reserve by itself, which is usually cheaper. */
  private static final Duration COLLECTION_DELAY = Duration.ofMillis(50);

  /** Well below the timeout of a call, which would quarantine its cell. */
  private static final Duration WAIT_TIMEOUT = Duration.ofMillis(500);

  /** The time for two full collections, and for the end of a call between them. */
  private static final Duration MEASUREMENT_TIMEOUT = Duration.ofMillis(1500);

  private static final int MAX_CAUSE_COUNT = 16;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(1);
  private static final Lock COLLECTION_LOCK = new ReentrantLock();

  /**
   * Until then the other calls that allocate much wait, so that a stopped call's memory can be
   * measured.
   */
  private static volatile long measurementEndNanos = System.nanoTime();

  private final AllocationAccount account = new AllocationAccount();
  private int sampleInterval = 1;
  private int remainingCheckCount = 1;

  /** The worker's allocated bytes at the call's first sample, or -1 before it. */
  private long initialBytes = -1;

  private long measuredBytes;

  /** Whether the call has waited for the collector. The event loop may read it. */
  private volatile boolean delayed;

  /**
   * The error that this guard or the JVM has thrown into the current call, which cell code may have
   * caught.
   */
  private @Nullable OutOfMemoryError failure;

  /**
   * Null unless the current call has used a future of the JDK, which can catch the JVM's error
   * unseen. The JVM clears every soft reference before it refuses an allocation.
   */
  private @Nullable SoftReference<Object> shortageDetector;

  /** The heap in use when this guard stopped the call as a possible cause, or else 0. */
  private long usedBytesAtFailure;

  /** Called between invocations. */
  void resetCall() {
    account.markStopped();
    endMeasurement();
    failure = null;
    shortageDetector = null;
    sampleInterval = 1;
    remainingCheckCount = 1;
    initialBytes = -1;
    if (delayed) {
      delayed = false;
    }
  }

  /**
   * Returns and forgets the heap error of the calling thread's call, if any.
   *
   * @param thrown what the call has thrown, or null if it has returned
   */
  static Optional<Throwable> takeFailure(@Nullable Throwable thrown) {
    if (!(Thread.currentThread() instanceof WorkerThread worker)) {
      return Optional.empty();
    }
    HeapGuard guard = worker.getHeapGuard();
    Throwable taken = guard.failure;
    SoftReference<Object> detector = guard.shortageDetector;
    guard.failure = null;
    guard.shortageDetector = null;
    // The refused allocation may be another thread's, so the call is not blamed.
    if (taken == null
        && !(thrown instanceof OutOfMemoryError)
        && detector != null
        && detector.refersTo(null)) {
      taken = new SharedShortageError();
    }
    return Optional.ofNullable(taken);
  }

  /** Makes the call fail if the heap is exhausted between now and its end. */
  void startShortageDetection() {
    if (shortageDetector == null) {
      shortageDetector = new SoftReference<>(new Object());
    }
  }

  /** Makes the call fail if {@code caught} is, or wraps, the JVM's refusal of an allocation. */
  void inspectCaught(Throwable caught) {
    Throwable cause = caught;
    for (int count = 0; failure == null && cause != null && count < MAX_CAUSE_COUNT; count++) {
      // The JDK also throws this class for a size that no heap permits, which is no shortage.
      if (cause instanceof OutOfMemoryError error
          && String.valueOf(error.getMessage()).startsWith("Java heap space")) {
        failure = error;
      }
      cause = cause.getCause();
    }
  }

  /** Called before cell code runs. */
  void startCall() {
    account.startInterval();
  }

  /**
   * Returns whether the call, which has ended with an {@link OutOfMemoryError}, has retained or
   * requested {@link ProcessMemory#ATTRIBUTION_THRESHOLD_BYTES}. May run a full collection.
   *
   * @param sharedBytes the memory of the node's results, which may have been freed meanwhile
   */
  boolean isCauseOfShortage(long sharedBytes) {
    try {
      // The JVM's own error means that the call's request would have taken the reserve.
      long peakBytes =
          usedBytesAtFailure > 0 ? usedBytesAtFailure : ProcessMemory.MAX_USED_HEAP_BYTES;
      long maxRemainingBytes = peakBytes - sharedBytes - ProcessMemory.ATTRIBUTION_THRESHOLD_BYTES;
      if (account.getOtherBytes() > maxRemainingBytes) {
        return false;
      }
      if (getUsedBytes() + account.getOtherBytes() <= maxRemainingBytes) {
        return true;
      }
      delayed = true;
      System.gc();
      return getUsedBytes() + account.getOtherBytes() <= maxRemainingBytes;
    } finally {
      endMeasurement();
    }
  }

  private void endMeasurement() {
    if (usedBytesAtFailure > 0) {
      usedBytesAtFailure = 0;
      setMeasurementTimeout(Duration.ZERO);
    }
  }

  private static void setMeasurementTimeout(Duration timeout) {
    measurementEndNanos = System.nanoTime() + timeout.toNanos();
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
    if (isReserveInUse() || (failure == null && isMeasuring())) {
      account.markStopped();
      // Cell code may have caught an earlier failure.
      if (failure == null) {
        failure = waitForCollector(callBytes);
      }
      if (failure != null) {
        account.markRunning(callBytes);
        throw failure;
      }
    }
    account.markRunning(callBytes);
  }

  /** Returns the error with which the call must stop, or null if it may continue. */
  private @Nullable OutOfMemoryError waitForCollector(long callBytes) {
    delayed = true;
    long startNanos = System.nanoTime();
    while ((isReserveInUse() || isMeasuring()) && !Thread.currentThread().isInterrupted()) {
      long waitedNanos = System.nanoTime() - startNanos;
      if (isMeasuring()) {
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      } else if (waitedNanos >= COLLECTION_DELAY.toNanos() && COLLECTION_LOCK.tryLock()) {
        // One call fails at a time, since its memory may be enough for the others.
        try {
          return collectGarbage(callBytes);
        } finally {
          COLLECTION_LOCK.unlock();
        }
      } else if (waitedNanos >= WAIT_TIMEOUT.toNanos()) {
        return new SharedShortageError();
      } else {
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      }
    }
    return null;
  }

  /** {@code callBytes} includes garbage, so only the end of the call shows what it retains. */
  private @Nullable OutOfMemoryError collectGarbage(long callBytes) {
    if (callBytes < ProcessMemory.ATTRIBUTION_THRESHOLD_BYTES) {
      System.gc();
      return isReserveInUse() ? new SharedShortageError() : null;
    }
    setMeasurementTimeout(MEASUREMENT_TIMEOUT);
    // What another call frees during the collection is still in use after it.
    account.startInterval();
    System.gc();
    usedBytesAtFailure = getUsedBytes();
    if (!isReserveInUse()) {
      endMeasurement();
      return null;
    }
    return new OutOfMemoryError(
        "The call allocated %d bytes, and the node's heap is nearly full".formatted(callBytes));
  }

  private static boolean isMeasuring() {
    return System.nanoTime() - measurementEndNanos < 0;
  }

  static boolean isReserveInUse() {
    return getUsedBytes() > ProcessMemory.MAX_USED_HEAP_BYTES;
  }

  static long getUsedBytes() {
    Runtime runtime = Runtime.getRuntime();
    return runtime.totalMemory() - runtime.freeMemory();
  }
}
