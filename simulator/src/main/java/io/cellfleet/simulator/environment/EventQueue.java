package io.cellfleet.simulator.environment;

import io.cellfleet.core.spi.Scheduler;
import io.cellfleet.simulator.history.InvariantViolation;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Simulated time, its pending events and the seed's random numbers.
 *
 * <p>Invariant: events run in order of time, and in order of submission at equal times.
 *
 * <p>Not thread-safe. One thread owns a simulation and every object in it.
 */
public final class EventQueue {
  private static final long MAX_EVENTS_PER_SECOND = 500_000;

  private final TimerHeap events = new TimerHeap();
  private final SeededRandom random;
  private long nowNanos;
  private long eventsInCurrentSecond;

  public EventQueue(long seed) {
    random = new SeededRandom(seed);
  }

  /** Runs events until {@code future} completes, for at most one simulated day. */
  public <T> T runUntilDone(CompletableFuture<T> future) {
    if (!runUntil(future::isDone, Nanos.DAY)) {
      throw new IllegalStateException("The future is incomplete after one simulated day");
    }
    return future.join();
  }

  public SeededRandom getRandom() {
    return random;
  }

  public long getNowNanos() {
    return nowNanos;
  }

  public Scheduler.Timer schedule(long delayNanos, Runnable task) {
    return events.addTask(nowNanos + Math.max(0, delayNanos), task);
  }

  public void runFor(long durationNanos) {
    runUntil(() -> false, durationNanos);
  }

  /** Like {@link #runUntil}, but evaluates an expensive {@code condition} only every 100 ms. */
  public boolean pollUntil(BooleanSupplier condition, long timeoutNanos) {
    long deadlineNanos = nowNanos + timeoutNanos;
    while (!condition.getAsBoolean()) {
      if (nowNanos >= deadlineNanos) {
        return false;
      }
      runFor(100 * Nanos.MILLISECOND);
    }
    return true;
  }

  /** Runs events until {@code condition} holds, and returns false if the timeout elapses first. */
  public boolean runUntil(BooleanSupplier condition, long timeoutNanos) {
    long deadlineNanos = nowNanos + timeoutNanos;
    while (!condition.getAsBoolean()) {
      long eventNanos = events.getNextDeadlineNanos();
      if (eventNanos > deadlineNanos) {
        advanceTime(deadlineNanos);
        return false;
      }
      advanceTime(eventNanos);
      events.runNextTask();
    }
    return true;
  }

  private void advanceTime(long timeNanos) {
    if (timeNanos / Nanos.SECOND != nowNanos / Nanos.SECOND) {
      eventsInCurrentSecond = 0;
    }
    nowNanos = timeNanos;
    if (++eventsInCurrentSecond > MAX_EVENTS_PER_SECOND) {
      throw new InvariantViolation(
          getClass(),
          "livelock",
          "more than " + MAX_EVENTS_PER_SECOND + " events in one simulated second");
    }
  }
}
