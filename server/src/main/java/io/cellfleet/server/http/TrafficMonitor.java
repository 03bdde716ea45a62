package io.cellfleet.server.http;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Tells a cessation of traffic from an ordinary gap between requests. The silence must be several
 * times as long as any recent gap, so a busy node decides sooner than one with few requests.
 *
 * <p>{@link #recordRequest} is thread-safe. The event loop calls the other methods.
 */
final class TrafficMonitor {
  /**
   * The silence is at most three quarters of the history of 64 intervals. That is 6 s, which
   * HAProxy's default health checks need to detect a stop.
   */
  static final Duration INTERVAL = Duration.ofMillis(125);

  /** Clients that all wait for one handoff cause a shorter silence. */
  private static final int MIN_SILENT_INTERVALS = 8;

  private static final int GAP_FACTOR = 3;

  /** Traffic is steady if each of these latest intervals had a request. */
  private static final int STEADY_INTERVALS = 16;

  /** After steady traffic, a silence of this many intervals is no ordinary gap. */
  private static final int INTERRUPTION_INTERVALS = 4;

  private final AtomicBoolean requestSeen = new AtomicBoolean();

  /** Bit n is set if the interval that ended n intervals ago had a request. */
  private long history;

  void recordRequest() {
    // Reading first keeps the cache line shared among the I/O loops.
    if (!requestSeen.get()) {
      requestSeen.set(true);
    }
  }

  void endInterval() {
    history = history << 1 | (requestSeen.getAndSet(false) ? 1 : 0);
  }

  boolean isSteady() {
    return Long.numberOfTrailingZeros(~history) >= STEADY_INTERVALS;
  }

  boolean isInterrupted() {
    return !requestSeen.get() && Long.numberOfTrailingZeros(history) >= INTERRUPTION_INTERVALS;
  }

  boolean hasTrafficCeased() {
    if (requestSeen.get() || history == 0) {
      return !requestSeen.get();
    }
    int silentIntervals = Long.numberOfTrailingZeros(history);
    int longestGap = 0;
    // Each step shortens every run of set bits by one.
    for (long gaps = ~history >>> silentIntervals; gaps != 0; gaps &= gaps >>> 1) {
      longestGap++;
    }
    return silentIntervals >= Math.max(MIN_SILENT_INTERVALS, GAP_FACTOR * longestGap);
  }
}
