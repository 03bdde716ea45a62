package io.cellfleet.server.eventloop;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Moves the deadlines of periodic timers to common instants, so that one wakeup of a thread runs
 * many of them. A wakeup costs more CPU time than most of their tasks; see {@code
 * journal/cpu-use.md}.
 *
 * <p>Invariant: a deadline moves by at most half of {@link #PERIOD_NANOS}. Thread-safe.
 */
final class TimerGrid {
  static final long PERIOD_NANOS = Duration.ofMillis(25).toNanos();

  /** A shorter delay would change by too large a fraction. */
  private static final long MIN_DELAY_NANOS = Duration.ofMillis(40).toNanos();

  /** Processes on one machine share their clock, and would otherwise all wake up at once. */
  private static final long PHASE_NANOS = ThreadLocalRandom.current().nextLong(PERIOD_NANOS);

  private TimerGrid() {}

  /** Returns the delay from {@code nowNanos} to the instant that is nearest to {@code delay}. */
  static Duration alignDelay(long nowNanos, Duration delay) {
    long delayNanos = delay.toNanos();
    if (delayNanos < MIN_DELAY_NANOS) {
      return delay;
    }
    long latestNanos = delayNanos + PERIOD_NANOS / 2;
    return Duration.ofNanos(
        latestNanos - Math.floorMod(nowNanos + latestNanos - PHASE_NANOS, PERIOD_NANOS));
  }
}
