package io.cellfleet.executor;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.cellfleet.core.proto.StoredTask;
import io.cellfleet.core.proto.TaskResult;
import io.cellfleet.core.spi.TaskExecutor;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs each attempt of a task on a virtual thread, whose socket I/O an interrupt ends.
 *
 * <p>Invariant: a permit returns only when its thread has ended, so code that ignores interrupts
 * cannot exceed the concurrency limit. One method holds at most half of the permits.
 *
 * <p>Not thread-safe. The event loop owns each instance.
 */
final class VirtualThreadTaskExecutor implements TaskExecutor {
  /** How long an interrupted attempt may take to end before its error is reported without it. */
  private static final Duration INTERRUPT_TIMEOUT = Duration.ofMillis(900);

  private final class AttemptPermit implements Permit {
    private final TaskMethod method;
    private final Application application;
    private final CompletableFuture<TaskResult> result = new CompletableFuture<>();
    private @Nullable Thread thread;
    private @Nullable TaskResult interruption;

    AttemptPermit(Application application, TaskMethod method) {
      this.application = application;
      this.method = method;
    }

    @Override
    public CompletableFuture<TaskResult> runAttempt(
        String cellId, StoredTask task, Duration timeout) {
      Future<?> timer =
          scheduleTimer(
              timeout,
              () -> interruptThread("timed out after %d ms".formatted(timeout.toMillis())));
      var attempt = new TaskAttempt(application, method, cellId, task);
      thread = Thread.ofVirtual().name("task-" + method).start(() -> runOnThread(attempt));
      return result.whenComplete((_, _) -> timer.cancel(false));
    }

    private void runOnThread(TaskAttempt attempt) {
      // Describing an application's exception runs application code, which can throw again.
      TaskResult attemptResult = createError("threw an exception that cannot be described");
      try {
        attemptResult = attempt.runMethod();
      } finally {
        TaskResult finalResult = attemptResult;
        completions.execute(() -> finishAttempt(finalResult));
      }
    }

    private void finishAttempt(TaskResult attemptResult) {
      release();
      result.complete(
          attemptResult.hasError() && interruption != null ? interruption : attemptResult);
    }

    private void interruptThread(String reason) {
      if (thread == null) {
        release();
      } else if (interruption == null) {
        TaskResult error = createError(reason);
        interruption = error;
        thread.interrupt();
        var _ = scheduleTimer(INTERRUPT_TIMEOUT, () -> result.complete(error));
      }
    }

    private TaskResult createError(String reason) {
      return TaskResult.newBuilder().setError(method + " " + reason).build();
    }

    @Override
    public void release() {
      if (permits.remove(this)) {
        permitCounts.remove(method.toString());
      }
    }
  }

  /** Supplies the current classes, which are reloaded after a static initializer has failed. */
  private final Supplier<Application> applications;

  private final ScheduledExecutorService eventLoop;
  private final Executor completions;
  private final Set<AttemptPermit> permits = new LinkedHashSet<>();
  private final Multiset<String> permitCounts = HashMultiset.create();

  /** {@code completions} runs a task on {@code eventLoop}, unless that has stopped. */
  VirtualThreadTaskExecutor(
      Supplier<Application> applications,
      ScheduledExecutorService eventLoop,
      Executor completions) {
    this.applications = applications;
    this.eventLoop = eventLoop;
    this.completions = completions;
  }

  @Override
  public boolean hasAnyTask() {
    return applications.get().hasAnyTask();
  }

  @Override
  public boolean hasTask(String type, String method) {
    return applications.get().findTask(type, method).isPresent();
  }

  @Override
  public Optional<Permit> tryAcquirePermit(String type, String method) {
    Application application = applications.get();
    TaskMethod task = application.findTask(type, method).orElseThrow();
    int concurrency = application.getTaskConcurrency();
    // The usage includes garbage, which an idle node may never collect, so one attempt may always
    // run.
    if (permits.size() >= concurrency
        || (!permits.isEmpty() && HeapGuard.isReserveInUse())
        || permitCounts.count(task.toString()) >= Math.ceilDiv(concurrency, 2)) {
      return Optional.empty();
    }
    var permit = new AttemptPermit(application, task);
    permits.add(permit);
    permitCounts.add(task.toString());
    return Optional.of(permit);
  }

  @Override
  public void interruptAttempts() {
    List.copyOf(permits)
        .forEach(permit ->
            permit.interruptThread("was interrupted, because its node is leaving the fleet"));
  }

  private Future<?> scheduleTimer(Duration delay, Runnable task) {
    return eventLoop.schedule(task, delay.toNanos(), TimeUnit.NANOSECONDS);
  }
}
