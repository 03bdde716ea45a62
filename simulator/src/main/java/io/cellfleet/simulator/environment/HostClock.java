package io.cellfleet.simulator.environment;

import io.cellfleet.core.spi.Clock;
import io.cellfleet.core.spi.Scheduler;

/**
 * The two clocks of one machine, and the timers that wait on the monotonic one. A timer fires early
 * if that clock races or jumps, and does not fire while it is stopped.
 */
public final class HostClock implements Clock {
  private final EventQueue queue;
  private final TimerHeap timers = new TimerHeap();

  /** The arbitrary origin of readings. Deadlines exclude it, so that they cannot overflow. */
  private final long originNanos;

  private final AdjustableCounter monotonic;
  private final AdjustableCounter wall;
  private Scheduler.Timer wakeUp = () -> {};
  private long wakeUpDeadlineNanos = Long.MAX_VALUE;

  HostClock(EventQueue queue) {
    this.queue = queue;
    monotonic = new AdjustableCounter(queue);
    wall = new AdjustableCounter(queue);
    originNanos = queue.getRandom().nextLong(-1_000 * Nanos.DAY, 1_000 * Nanos.DAY);
  }

  @Override
  public long readNanos() {
    return originNanos + monotonic.readNanos();
  }

  @Override
  public long readWallMillis() {
    return World.START_DATE_SECONDS * 1_000 + Math.floorDiv(wall.readNanos(), Nanos.MILLISECOND);
  }

  Scheduler.Timer schedule(long delayNanos, Runnable task) {
    long deadlineNanos = monotonic.readNanos() + Math.max(0, delayNanos);
    Scheduler.Timer timer = timers.addTask(deadlineNanos, task);
    if (deadlineNanos < wakeUpDeadlineNanos) {
      scheduleWakeUp();
    }
    return timer;
  }

  /**
   * Moves the monotonic clock forward by {@code jumpNanos} and runs it at {@code newRate} from now
   * on.
   */
  public void adjustClock(long jumpNanos, double newRate) {
    monotonic.adjustCounter(jumpNanos, newRate);
    scheduleWakeUp();
  }

  /** Steps the wall clock by {@code stepNanos} and runs it at {@code newRate} from now on. */
  public void adjustWallClock(long stepNanos, double newRate) {
    wall.adjustCounter(stepNanos, newRate);
  }

  /** Steps the wall clock to the true time, as NTP does. */
  public void correctWallClock() {
    adjustWallClock(queue.getNowNanos() - wall.readNanos(), 1);
  }

  private void scheduleWakeUp() {
    wakeUp.cancel();
    wakeUpDeadlineNanos = timers.getNextDeadlineNanos();
    long remainingNanos = wakeUpDeadlineNanos - monotonic.readNanos();
    double rate = monotonic.getRate();
    if (remainingNanos <= 0) {
      wakeUp = queue.schedule(0, this::fireTimer);
    } else if (rate > 0 && wakeUpDeadlineNanos != Long.MAX_VALUE) {
      wakeUp = queue.schedule((long) Math.ceil(remainingNanos / rate), this::fireTimer);
    }
  }

  private void fireTimer() {
    if (timers.getNextDeadlineNanos() <= monotonic.readNanos()) {
      timers.runNextTask();
    }
    scheduleWakeUp();
  }
}
