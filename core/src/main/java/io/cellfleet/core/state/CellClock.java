package io.cellfleet.core.state;

import io.cellfleet.core.async.TaskScope;
import io.cellfleet.core.bucket.StoreClock;
import java.time.Duration;

/**
 * The time of cell code and alarms: the store's date, so that a node's wall clock is irrelevant. It
 * follows a jump forwards only gradually, so a wrong {@code Date} header cannot fire tomorrow's
 * alarms.
 */
public final class CellClock {
  private final TaskScope scope;
  private final StoreClock storeClock;
  private long dateSeconds;
  private long sampledDateSeconds;
  private long sampleNanos;

  public CellClock(TaskScope scope, StoreClock storeClock) {
    this.scope = scope;
    this.storeClock = storeClock;
    this.dateSeconds = storeClock.getDateSeconds();
    this.sampledDateSeconds = dateSeconds;
    this.sampleNanos = scope.readNanos();
  }

  public long getDateSeconds() {
    if (storeClock.getDateSeconds() != sampledDateSeconds) {
      long nowNanos = scope.readNanos();
      // The date has a resolution of one second, and is seen with a varying delay.
      long maxStepSeconds = Duration.ofNanos(nowNanos - sampleNanos).toSeconds() + 2;
      sampledDateSeconds = storeClock.getDateSeconds();
      sampleNanos = nowNanos;
      dateSeconds = Math.min(sampledDateSeconds, dateSeconds + maxStepSeconds);
    }
    return dateSeconds;
  }
}
