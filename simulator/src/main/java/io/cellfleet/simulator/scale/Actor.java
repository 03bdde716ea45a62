package io.cellfleet.simulator.scale;

import io.cellfleet.core.spi.Clock;
import io.cellfleet.core.spi.Scheduler;
import io.cellfleet.simulator.environment.Nanos;
import io.cellfleet.simulator.environment.TimerHeap;
import java.util.ArrayList;
import java.util.List;

/**
 * One event loop in simulated time. Actors affect each other only through {@link #sendTask}.
 *
 * <p>Not thread-safe. Within a step of the {@link ActorSystem}, one thread owns each actor.
 */
final class Actor implements Clock {
  private record Message(Actor receiver, long arrivalNanos, Runnable task) {}

  private final TimerHeap tasks = new TimerHeap();
  private final List<Message> outbox = new ArrayList<>();
  private long nowNanos;

  /** A lower bound, since a timer may have been cancelled. */
  private long nextDeadlineNanos = Long.MAX_VALUE;

  @Override
  public long readNanos() {
    return nowNanos;
  }

  @Override
  public long readWallMillis() {
    return ThrottledStore.START_DATE_SECONDS * 1_000 + nowNanos / Nanos.MILLISECOND;
  }

  Scheduler.Timer scheduleTask(long delayNanos, Runnable task) {
    return addTask(nowNanos + Math.max(0, delayNanos), task);
  }

  /** Runs {@code task} on {@code receiver} after the network's latency. */
  void sendTask(Actor receiver, Runnable task) {
    outbox.add(new Message(receiver, nowNanos + ActorSystem.STEP_NANOS, task));
  }

  boolean hasTaskBefore(long endNanos) {
    return nextDeadlineNanos < endNanos;
  }

  void runUntil(long endNanos) {
    while ((nextDeadlineNanos = tasks.getNextDeadlineNanos()) < endNanos) {
      nowNanos = nextDeadlineNanos;
      tasks.runNextTask();
    }
    nowNanos = endNanos;
  }

  void deliverMessages() {
    outbox.forEach(message -> message.receiver().addTask(message.arrivalNanos(), message.task()));
    outbox.clear();
  }

  private Scheduler.Timer addTask(long deadlineNanos, Runnable task) {
    nextDeadlineNanos = Math.min(nextDeadlineNanos, deadlineNanos);
    return tasks.addTask(deadlineNanos, task);
  }
}
