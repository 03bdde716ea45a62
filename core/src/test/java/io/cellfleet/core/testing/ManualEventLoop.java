package io.cellfleet.core.testing;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.spi.Clock;
import io.cellfleet.core.spi.Scheduler;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** An event loop in virtual time. Tasks run on the test's thread, and only when it asks. */
public final class ManualEventLoop implements Clock, Scheduler {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private record Task(long dueNanos, long sequence, Runnable action) {}

  private final Queue<Task> tasks =
      new PriorityQueue<>(
          Comparator.comparingLong(Task::dueNanos).thenComparingLong(Task::sequence));
  private long nowNanos;
  private long taskCount;

  /** The wall clock's lead over the monotonic clock. */
  public long wallOffsetMillis;

  @Override
  public long readNanos() {
    return nowNanos;
  }

  @Override
  public long readWallMillis() {
    return nowNanos / 1_000_000 + wallOffsetMillis;
  }

  @Override
  public Timer schedule(Duration delay, Runnable action) {
    var task = new Task(nowNanos + delay.toNanos(), taskCount++, action);
    tasks.add(task);
    return () -> tasks.remove(task);
  }

  @Override
  public <T> CompletableFuture<T> compute(Supplier<T> work) {
    return CompletableFuture.supplyAsync(work, action -> schedule(Duration.ZERO, action));
  }

  public void runFor(Duration duration) {
    long endNanos = nowNanos + duration.toNanos();
    runTasks(endNanos, () -> false);
    nowNanos = endNanos;
  }

  /** Runs tasks until {@code future} completes. Its failure is thrown as a CompletionException. */
  public <T> T awaitResult(CompletableFuture<T> future) {
    runTasks(nowNanos + TIMEOUT.toNanos(), future::isDone);
    assertThat(future).as("future after %s of virtual time", TIMEOUT).isDone();
    return future.join();
  }

  private void runTasks(long endNanos, BooleanSupplier done) {
    while (!done.getAsBoolean() && !tasks.isEmpty() && tasks.element().dueNanos() <= endNanos) {
      Task task = tasks.remove();
      nowNanos = task.dueNanos();
      task.action().run();
    }
  }
}
