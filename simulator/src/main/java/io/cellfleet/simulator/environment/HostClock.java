package io.cellfleet.simulator.environment;

import io.cellfleet.core.spi.Clock;
import io.cellfleet.core.spi.Scheduler;

/**
 * The monotonic clock of one machine and the timers that wait on it. A timer fires early if the
 * clock races or jumps, and does not fire while it is stopped.
 */
public final class HostClock implements Clock {
  private final EventQueue queue;
  private final TimerHeap timers = new TimerHeap();

  /** The arbitrary origin of readings. Deadlines exclude it, so that they cannot overflow. */
  private final long originNanos;

  private double rate = 1;
  private long rateChangeNanos;
  private long elapsedAtRateChangeNanos;
  private Scheduler.Timer wakeUp = () -> {};
  private long wakeUpDeadlineNanos = Long.MAX_VALUE;

  HostClock(EventQueue queue) {
    this.queue = queue;
    originNanos = queue.getRandom().nextLong(-1_000 * Nanos.DAY, 1_000 * Nanos.DAY);
  }

  @Override
  public long readNanos() {
    return originNanos + getElapsedNanos();
  }

  Scheduler.Timer schedule(long delayNanos, Runnable task) {
    long deadlineNanos = getElapsedNanos() + Math.max(0, delayNanos);
    Scheduler.Timer timer = timers.addTask(deadlineNanos, task);
    if (deadlineNanos < wakeUpDeadlineNanos) {
      scheduleWakeUp();
    }
    return timer;
  }

  /** Moves the clock forward by {@code jumpNanos} and runs it at {@code newRate} from now on. */
  public void adjustClock(long jumpNanos, double newRate) {
    elapsedAtRateChangeNanos = getElapsedNanos() + jumpNanos;
    rateChangeNanos = queue.getNowNanos();
    rate = newRate;
    scheduleWakeUp();
  }

  private long getElapsedNanos() {
    return elapsedAtRateChangeNanos + (long) ((queue.getNowNanos() - rateChangeNanos) * rate);
  }

  private void scheduleWakeUp() {
    wakeUp.cancel();
    wakeUpDeadlineNanos = timers.getNextDeadlineNanos();
    long remainingNanos = wakeUpDeadlineNanos - getElapsedNanos();
    if (remainingNanos <= 0) {
      wakeUp = queue.schedule(0, this::fireTimer);
    } else if (rate > 0 && wakeUpDeadlineNanos != Long.MAX_VALUE) {
      wakeUp = queue.schedule((long) Math.ceil(remainingNanos / rate), this::fireTimer);
    }
  }

  private void fireTimer() {
    if (timers.getNextDeadlineNanos() <= getElapsedNanos()) {
      timers.runNextTask();
    }
    scheduleWakeUp();
  }
}
