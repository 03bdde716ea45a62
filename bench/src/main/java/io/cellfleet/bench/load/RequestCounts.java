package io.cellfleet.bench.load;

import io.cellfleet.bench.history.Operation;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Counts the requests that were sent in one interval of the load. Thread-safe. */
public final class RequestCounts {
  private static final long MAX_SUSTAINED_LATENCY_US = 1_000_000;

  /** With half of the requests being writes, this bounds the p99 of both reads and writes. */
  private static final double MAX_SLOW_SHARE = 0.005;

  private final AtomicLong sentCount = new AtomicLong();
  private final AtomicLong endedCount = new AtomicLong();
  private final AtomicLong slowCount = new AtomicLong();
  private volatile boolean hasRefusal;

  void recordStart() {
    sentCount.incrementAndGet();
  }

  /** {@code operation} is null if it could not be recorded. */
  void recordEnd(@Nullable Operation operation) {
    if (operation == null || operation.getFirstAttempt().reply() == null) {
      hasRefusal = true;
    } else if (operation.getLatencyUs() > MAX_SUSTAINED_LATENCY_US) {
      slowCount.incrementAndGet();
    }
    endedCount.incrementAndGet();
  }

  long countInFlight() {
    return sentCount.get() - endedCount.get();
  }

  /** Returns whether no request was refused and at most 0.5% took over a second. */
  public boolean isSustained() {
    return !hasRefusal && slowCount.get() <= MAX_SLOW_SHARE * sentCount.get();
  }
}
