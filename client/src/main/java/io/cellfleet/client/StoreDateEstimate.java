package io.cellfleet.client;

import java.time.Duration;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Carries the store date of a route table forward by the monotonic clock, so that a deadline does
 * not depend on this machine's wall clock. A suspension makes the estimate too low, which is safe:
 * the owner refuses the command, and {@link CallDeadline} decides whether a retry may use a newer
 * date.
 *
 * <p>One thread at a time records dates, and any thread may read.
 */
final class StoreDateEstimate {
  /** A node's date lags until its lease lapses. Yet the date can move back. */
  private static final Duration DECREASE_DELAY = Duration.ofSeconds(30);

  private record Sample(long dateSeconds, long receiptNanos) {
    Duration measureAge() {
      return Duration.ofNanos(System.nanoTime() - receiptNanos);
    }

    long extrapolateSeconds() {
      return dateSeconds + measureAge().toSeconds();
    }
  }

  private volatile @Nullable Sample sample;

  /** Ignores 0, which stands for no date. */
  void recordDate(long dateSeconds) {
    Sample previous = sample;
    if (dateSeconds > 0
        && (previous == null
            || dateSeconds >= previous.extrapolateSeconds()
            || previous.measureAge().compareTo(DECREASE_DELAY) > 0)) {
      sample = new Sample(dateSeconds, System.nanoTime());
    }
  }

  OptionalLong estimateSeconds() {
    Sample current = sample;
    return current == null ? OptionalLong.empty() : OptionalLong.of(current.extrapolateSeconds());
  }
}
