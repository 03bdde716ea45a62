package io.cellfleet.server.eventloop;

import java.time.Duration;

/**
 * Detects that the store's date has advanced while the monotonic clock has not.
 *
 * <p>Not thread-safe. The event loop owns each instance.
 */
final class StoreDateMonitor {
  /** Above the age of a slow response, and half of the 2-minute deduplication window. */
  private static final Duration THRESHOLD = Duration.ofSeconds(60);

  private long latestDateSeconds;
  private long latestChangeNanos;

  /**
   * Returns whether {@code dateSeconds} is a jump. The end of a store outage is none, because the
   * monotonic clock has advanced as much. A date of 0 is unknown.
   */
  boolean observeDate(long dateSeconds, long nowNanos) {
    if (dateSeconds == latestDateSeconds) {
      return false;
    }
    long elapsedSeconds = Duration.ofNanos(nowNanos - latestChangeNanos).toSeconds();
    boolean isJump =
        latestDateSeconds != 0
            && dateSeconds - latestDateSeconds - elapsedSeconds > THRESHOLD.toSeconds();
    latestDateSeconds = dateSeconds;
    latestChangeNanos = nowNanos;
    return isJump;
  }
}
