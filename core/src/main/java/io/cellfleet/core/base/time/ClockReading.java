package io.cellfleet.core.base.time;

/**
 * The values of a node's monotonic clock and wall clock at one instant.
 *
 * @param number orders the node's readings, even while its clocks stand still
 */
public record ClockReading(long number, long monotonicMicros, long wallMicros) {
  /**
   * The assumed drift of the local clocks. It far exceeds real drift, so that extrapolated bounds
   * widen quickly and new headers soon correct an error in them.
   */
  private static final long MAX_DRIFT_PERCENT = 2;

  /**
   * Returns bounds on the time since {@code start}. They hold if either clock was right: the
   * monotonic clock can stop during a suspension, and the wall clock can be stepped.
   */
  TimeInterval measureSince(ClockReading start) {
    long monotonicElapsedMicros = monotonicMicros - start.monotonicMicros;
    long wallElapsedMicros = wallMicros - start.wallMicros;
    long minMicros = Math.max(0, Math.min(monotonicElapsedMicros, wallElapsedMicros));
    long maxMicros = Math.max(0, Math.max(monotonicElapsedMicros, wallElapsedMicros));
    return new TimeInterval(
        minMicros * (100 - MAX_DRIFT_PERCENT) / 100, maxMicros * (100 + MAX_DRIFT_PERCENT) / 100);
  }
}
