package io.cellfleet.core.base.time;

/** Inclusive bounds on a duration, or on a time since the epoch. */
record TimeInterval(long minMicros, long maxMicros) {
  private static final long MICROS_PER_SECOND = 1_000_000;

  /** Returns the times at which a clock with a resolution of one second shows {@code seconds}. */
  static TimeInterval ofSecond(long seconds) {
    return new TimeInterval(seconds * MICROS_PER_SECOND, (seconds + 1) * MICROS_PER_SECOND);
  }

  /** Returns the lower bound, rounded down. */
  long getMinSeconds() {
    return Math.floorDiv(minMicros, MICROS_PER_SECOND);
  }

  /** Returns the upper bound, rounded up. */
  long getMaxSeconds() {
    return Math.ceilDiv(maxMicros, MICROS_PER_SECOND);
  }

  /** Returns the lower bound, rounded up. */
  long getFirstWholeSecond() {
    return Math.ceilDiv(minMicros, MICROS_PER_SECOND);
  }

  /** Returns the upper bound, rounded down. */
  long getLastWholeSecond() {
    return Math.floorDiv(maxMicros, MICROS_PER_SECOND);
  }

  TimeInterval plus(TimeInterval duration) {
    return new TimeInterval(minMicros + duration.minMicros, maxMicros + duration.maxMicros);
  }

  /** Returns whether at most {@code gapSeconds} separate this interval from {@code other}. */
  boolean isWithin(long gapSeconds, TimeInterval other) {
    return measureGapMicros(other) <= gapSeconds * MICROS_PER_SECOND;
  }

  /** Returns the distance to {@code other}, which is negative if the two overlap. */
  long measureGapMicros(TimeInterval other) {
    return Math.max(minMicros - other.maxMicros, other.minMicros - maxMicros);
  }

  TimeInterval spanWith(TimeInterval other) {
    return new TimeInterval(
        Math.min(minMicros, other.minMicros), Math.max(maxMicros, other.maxMicros));
  }

  /** Returns the intersection with {@code newer}, or {@code newer} if that is empty. */
  TimeInterval refineWith(TimeInterval newer) {
    return isWithin(0, newer)
        ? new TimeInterval(
            Math.max(minMicros, newer.minMicros), Math.min(maxMicros, newer.maxMicros))
        : newer;
  }
}
