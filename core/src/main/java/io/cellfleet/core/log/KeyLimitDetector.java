package io.cellfleet.core.log;

import java.time.Duration;

/**
 * Notices a store that admits one write per second to each key, as R2 does. Unpaced, a log would
 * use up all its marks at once, and then commit nothing for most of that second.
 *
 * <p>A limit of the whole bucket throttles as many segments as marks. A limit per key throttles no
 * segment, because each has a new key.
 */
final class KeyLimitDetector {
  private static final int MIN_THROTTLED_MARK_COUNT = 24;

  /** More than a second, because marks become idle in the order in which their PUTs end. */
  private static final Duration KEY_INTERVAL = Duration.ofMillis(1_250);

  private final int markCount;
  private long knownSegmentCount;

  /** The marks that were throttled since the latest throttled segment. */
  private int throttledMarkCount;

  KeyLimitDetector(int markCount) {
    this.markCount = markCount;
  }

  /** {@code throttledSegmentCount} counts all throttled segments of the log so far. */
  void recordThrottledMark(long throttledSegmentCount) {
    throttledMarkCount = throttledSegmentCount > knownSegmentCount ? 1 : throttledMarkCount + 1;
    knownSegmentCount = throttledSegmentCount;
  }

  Duration getMinMarkInterval() {
    return throttledMarkCount >= MIN_THROTTLED_MARK_COUNT
        ? KEY_INTERVAL.dividedBy(markCount)
        : Duration.ZERO;
  }
}
