package io.cellfleet.simulator.environment;

import io.cellfleet.core.spi.Scheduler;
import java.util.Objects;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Tasks in order of their deadlines, and in order of submission at equal deadlines. */
public final class TimerHeap {
  private final PriorityQueue<PendingTask> tasks = new PriorityQueue<>();
  private long submittedCount;

  public Scheduler.Timer addTask(long deadlineNanos, Runnable task) {
    var pending = new PendingTask(deadlineNanos, submittedCount++, task);
    tasks.add(pending);
    return pending;
  }

  /** Returns the earliest deadline, or {@link Long#MAX_VALUE} if there is no task. */
  public long getNextDeadlineNanos() {
    while (!tasks.isEmpty() && tasks.element().task == null) {
      tasks.remove();
    }
    return tasks.isEmpty() ? Long.MAX_VALUE : tasks.element().deadlineNanos;
  }

  /** Runs the task whose deadline {@link #getNextDeadlineNanos} has just returned. */
  public void runNextTask() {
    Objects.requireNonNull(tasks.remove().task).run();
  }

  private static final class PendingTask implements Comparable<PendingTask>, Scheduler.Timer {
    private final long deadlineNanos;
    private final long sequence;
    private @Nullable Runnable task;

    PendingTask(long deadlineNanos, long sequence, Runnable task) {
      this.deadlineNanos = deadlineNanos;
      this.sequence = sequence;
      this.task = task;
    }

    @Override
    public void cancel() {
      task = null;
    }

    @Override
    public int compareTo(PendingTask other) {
      int order = Long.compare(deadlineNanos, other.deadlineNanos);
      return order != 0 ? order : Long.compare(sequence, other.sequence);
    }
  }
}
