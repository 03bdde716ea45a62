package io.cellfleet.core.base.time;

import io.cellfleet.core.base.async.TaskScope;
import java.time.Duration;

/**
 * Measures a wait by the monotonic clock and by the store's date, so that neither can shorten it
 * alone.
 */
public final class DualClockTimer {
  private final TaskScope scope;
  private final StoreClock clock;
  private final long startNanos;
  private long startDateSeconds;

  public DualClockTimer(TaskScope scope, StoreClock clock) {
    this.scope = scope;
    this.clock = clock;
    this.startNanos = scope.readNanos();
    this.startDateSeconds = clock.getDateSeconds();
  }

  public long getStartNanos() {
    return startNanos;
  }

  public boolean hasElapsed(Duration duration) {
    // A start date that turns out to be in the future must not prolong the wait until then.
    startDateSeconds = Math.min(startDateSeconds, clock.getDateSeconds());
    // The date has a resolution of one second, so it must advance by more than the duration.
    return scope.hasElapsed(startNanos, duration)
        && clock.getDateSeconds() - startDateSeconds > duration.toSeconds();
  }
}
