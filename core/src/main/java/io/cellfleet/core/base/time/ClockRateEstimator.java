package io.cellfleet.core.base.time;

import com.google.common.collect.EvictingQueue;
import java.util.Collections;
import java.util.Queue;

/**
 * Detects that the monotonic clock runs slower than the store's {@code Date}.
 *
 * <p>Each window yields an upper bound on the rate, and the highest recent one counts. A clock at
 * the true speed therefore has a rate of exactly 1, also after a suspension or a jump of the date.
 *
 * <p>Not thread-safe. The node's event loop owns the instance.
 */
final class ClockRateEstimator {
  private static final long WINDOW_SECONDS = 20;
  private static final int WINDOW_COUNT = 3;

  /** Limits the effect of a date that runs fast, which looks like a slow clock. */
  private static final double MIN_RATE = 0.25;

  /**
   * A window's rate bound includes the round trip of its first response. If that exceeded this
   * value, the window restarts at the next faster response.
   */
  private static final long MAX_START_ROUND_TRIP_MICROS = 500_000;

  private final Queue<Double> windowRates = EvictingQueue.create(WINDOW_COUNT);
  private long startSeconds;
  private long startMicros;
  private boolean hasSlowStart;

  /** Records a {@code Date} of {@code seconds}, which was written between the two readings. */
  void observeHeader(long seconds, ClockReading requestReading, ClockReading responseReading) {
    long elapsedSeconds = seconds - startSeconds;
    boolean isSlow =
        responseReading.monotonicMicros() - requestReading.monotonicMicros()
            > MAX_START_ROUND_TRIP_MICROS;
    if (startSeconds == 0 || elapsedSeconds < -StoreClock.TOLERANCE_SECONDS) {
      windowRates.clear();
    } else if (elapsedSeconds >= WINDOW_SECONDS) {
      long maxLocalMicros = responseReading.monotonicMicros() - startMicros;
      windowRates.add(maxLocalMicros / ((elapsedSeconds - 1) * 1e6));
    } else if (!hasSlowStart || isSlow) {
      return;
    } else if (elapsedSeconds < 0) {
      // A window that began at a lagging server of the store would understate the rate.
      hasSlowStart = false;
      return;
    }
    startSeconds = seconds;
    startMicros = requestReading.monotonicMicros();
    hasSlowStart = isSlow;
  }

  /** Returns the monotonic clock's seconds per second of the store, from 0.25 to 1. */
  double getRate() {
    return windowRates.size() < WINDOW_COUNT
        ? 1
        : Math.clamp(Collections.max(windowRates), MIN_RATE, 1);
  }
}
