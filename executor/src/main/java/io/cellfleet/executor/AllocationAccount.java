package io.cellfleet.executor;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the memory that the calls of other workers can have freed in an interval: a call frees at
 * most what it has allocated, and nothing while it waits for the {@link HeapGuard}.
 *
 * <p>Each worker owns one instance. A call that allocates little writes no shared variable.
 */
final class AllocationAccount {
  /** The allocation of the calls that are running. */
  private static final AtomicLong RUNNING_BYTES = new AtomicLong();

  /** Grows by the allocation of a call each time that it ends or starts to wait. */
  private static final AtomicLong STOPPED_BYTES = new AtomicLong();

  private long runningBytes;

  /** The part of {@link #STOPPED_BYTES} that precedes the interval, or that this worker added. */
  private long excludedBytes;

  void startInterval() {
    excludedBytes = STOPPED_BYTES.get();
  }

  /** Notes that this worker's call is running, and has allocated {@code callBytes}. */
  void markRunning(long callBytes) {
    if (callBytes != runningBytes) {
      RUNNING_BYTES.addAndGet(callBytes - runningBytes);
      runningBytes = callBytes;
    }
  }

  void markStopped() {
    if (runningBytes > 0) {
      // In the opposite order to the reads, so that a reader counts the bytes at least once.
      STOPPED_BYTES.addAndGet(runningBytes);
      excludedBytes += runningBytes;
      markRunning(0);
    }
  }

  /** Returns the allocation of the other calls that have run since {@link #startInterval}. */
  long getOtherBytes() {
    return RUNNING_BYTES.get() - runningBytes + STOPPED_BYTES.get() - excludedBytes;
  }
}
