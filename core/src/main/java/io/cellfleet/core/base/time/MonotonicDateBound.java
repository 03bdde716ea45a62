package io.cellfleet.core.base.time;

import java.util.Optional;

/**
 * Continues the last undisputed {@code Date} by the monotonic clock alone, for {@link
 * StoreClock#JUMP_CONFIRMATION_TICKS} after the headers leave it.
 *
 * <p>No other clock reveals a step that the store and the wall clocks make together. A suspension
 * that stops the monotonic clock looks the same, so the result may only delay what is due, and must
 * not change the time that cells get.
 *
 * <p>Not thread-safe. The node's event loop owns the instance.
 */
final class MonotonicDateBound {
  /** The offset from the monotonic clock of a {@code Date} that the wall clocks have confirmed. */
  private Optional<TimeInterval> dateOffset = Optional.empty();

  private long ticksSinceJump;
  private long limitSeconds = Long.MAX_VALUE;

  /** Returns the time at the latest header without its jump, or {@code Long.MAX_VALUE}. */
  long getLimitSeconds() {
    return limitSeconds;
  }

  /**
   * Records that the {@code Date} showed {@code seconds} between the readings.
   *
   * @param tickCount 1 if {@code seconds} exceeds the previous header, or else 0
   * @param undisputed whether the members' wall clocks agree with {@code seconds}
   */
  void observeHeader(
      long seconds,
      ClockReading requestReading,
      ClockReading responseReading,
      int tickCount,
      boolean undisputed) {
    long nowMicros = responseReading.monotonicMicros();
    TimeInterval sample =
        TimeInterval.ofSecond(seconds)
            .plus(new TimeInterval(-nowMicros, -requestReading.monotonicMicros()));
    if (dateOffset.isEmpty()) {
      dateOffset = undisputed ? Optional.of(sample) : Optional.empty();
    } else if (dateOffset.get().isWithin(StoreClock.TOLERANCE_SECONDS, sample)) {
      resetOffset(Optional.of(dateOffset.get().refineWith(sample)));
    } else if (ticksSinceJump > StoreClock.JUMP_CONFIRMATION_TICKS) {
      resetOffset(Optional.empty());
    } else {
      ticksSinceJump += tickCount;
      limitSeconds = dateOffset.get().plus(new TimeInterval(nowMicros, nowMicros)).getMinSeconds();
    }
  }

  /** Ends the limit if {@code peerSeconds} is closer to {@code reportedSeconds} than to it. */
  void confirmJump(long peerSeconds, long reportedSeconds) {
    if (Math.abs(reportedSeconds - peerSeconds) < peerSeconds - limitSeconds) {
      resetOffset(Optional.empty());
    }
  }

  private void resetOffset(Optional<TimeInterval> offset) {
    dateOffset = offset;
    ticksSinceJump = 0;
    limitSeconds = Long.MAX_VALUE;
  }
}
