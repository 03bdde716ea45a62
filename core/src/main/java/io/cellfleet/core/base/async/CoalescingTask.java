package io.cellfleet.core.base.async;

import java.time.Duration;
import java.util.function.Supplier;

/** Runs a task soon after it is requested, once for all requests so far, at a bounded rate. */
public final class CoalescingTask {
  private final TaskScope scope;
  private final Supplier<Duration> minInterval;
  private final Runnable task;
  private boolean scheduled;
  private long lastDueNanos;
  private long previousDueNanos;

  public CoalescingTask(TaskScope scope, Duration minInterval, Runnable task) {
    this(scope, () -> minInterval, task);
  }

  public CoalescingTask(TaskScope scope, Supplier<Duration> minInterval, Runnable task) {
    this.scope = scope;
    this.minInterval = minInterval;
    this.task = task;
  }

  /** Called by a run that has done nothing, so that it does not delay the next one. */
  public void discountRun() {
    lastDueNanos = previousDueNanos;
  }

  public void requestRun() {
    if (scheduled) {
      return;
    }
    scheduled = true;
    long intervalNanos = minInterval.get().toNanos();
    long dueNanos = Math.max(scope.readNanos(), lastDueNanos + intervalNanos);
    scope.scheduleAfter(
        lastDueNanos,
        Duration.ofNanos(intervalNanos),
        () -> {
          scheduled = false;
          previousDueNanos = lastDueNanos;
          // Count the next interval from dueNanos, so that a late timer does not lower the rate,
          // but from at most half an interval ago, so that a stall causes no burst of runs.
          lastDueNanos = Math.max(dueNanos, scope.readNanos() - intervalNanos / 2);
          task.run();
        });
  }
}
