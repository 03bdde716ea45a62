package io.cellfleet.core.base.async;

import io.cellfleet.core.spi.JvmMonitor;
import io.cellfleet.core.spi.NodeEnvironment;
import io.cellfleet.core.spi.Scheduler;
import java.time.Duration;
import java.util.HexFormat;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * The time source and the lifetime of a group of asynchronous tasks.
 *
 * <p>Invariant: after {@link #close}, no timer of this scope fires and no future that it has bound
 * completes. Ending an incarnation is therefore one call, and no component needs a shutdown path.
 * Nor does a closed scope reference any task, so a pending timer or call keeps no cell on the heap.
 *
 * <p>Like every mutable class of the core, it is confined to the node's event loop.
 */
public final class TaskScope {
  private final NodeEnvironment environment;

  private final long originNanos;

  /** The continuations of timers and bound operations. The host references only their entries. */
  private final PendingList<Runnable> continuations = new PendingList<>();

  private Consumer<Throwable> failureHandler;
  private boolean closed;

  /**
   * Creates a scope that passes each exception that its tasks do not handle to {@code
   * failureHandler}.
   */
  public TaskScope(NodeEnvironment environment, Consumer<Throwable> failureHandler) {
    this.environment = environment;
    this.failureHandler = failureHandler;
    this.originNanos = environment.clock().readNanos() - Duration.ofDays(1).toNanos();
  }

  /**
   * Returns monotonic time. It starts at one day, so a timestamp of 0 is older than any timeout.
   */
  public long readNanos() {
    return environment.clock().readNanos() - originNanos;
  }

  public long readWallMillis() {
    return environment.clock().readWallMillis();
  }

  public boolean hasElapsed(long sinceNanos, Duration duration) {
    return readNanos() - sinceNanos >= duration.toNanos();
  }

  public JvmMonitor getJvmMonitor() {
    return environment.jvmMonitor();
  }

  public RandomGenerator getRandom() {
    return environment.random();
  }

  /** Returns 64 random bits in hexadecimal. */
  public String generateId() {
    return HexFormat.of().toHexDigits(getRandom().nextLong());
  }

  /** Returns a random duration within 20% of {@code duration}. */
  public Duration addJitter(Duration duration) {
    return Duration.ofNanos((long) (duration.toNanos() * getRandom().nextDouble(0.8, 1.2)));
  }

  /** See {@link Scheduler#alignDelay}. */
  public Duration alignDelay(Duration delay) {
    return environment.scheduler().alignDelay(delay);
  }

  public Scheduler.Timer schedule(Duration delay, Runnable task) {
    if (closed) {
      return () -> {};
    }
    var entry = continuations.add(() -> runGuarded(task));
    Scheduler.Timer timer = environment.scheduler().schedule(delay, () -> runContinuation(entry));
    return () -> {
      entry.remove();
      timer.cancel();
    };
  }

  private static void runContinuation(PendingList<Runnable>.Entry entry) {
    Runnable continuation = entry.takeElement();
    if (continuation != null) {
      continuation.run();
    }
  }

  /** Runs {@code task} once {@code delay} has elapsed since {@code sinceNanos}. */
  public Scheduler.Timer scheduleAfter(long sinceNanos, Duration delay, Runnable task) {
    return schedule(
        Duration.ofNanos(Math.max(0, sinceNanos + delay.toNanos() - readNanos())), task);
  }

  /** Runs {@code task} now, unless the scope is closed, and reports its exception or error. */
  public void runGuarded(Runnable task) {
    if (closed) {
      return;
    }
    try {
      task.run();
    } catch (RuntimeException | Error failure) {
      reportFailure(failure);
    }
  }

  public CompletableFuture<Void> sleep(Duration delay) {
    var elapsed = new CompletableFuture<Void>();
    schedule(delay, () -> elapsed.complete(null));
    return elapsed;
  }

  /**
   * Returns the result of {@code future}, or {@code fallback} if that takes longer than {@code
   * timeout}.
   */
  public <T> CompletableFuture<T> limitWait(
      CompletableFuture<T> future, Duration timeout, T fallback) {
    CompletableFuture<T> limited = future.copy();
    Scheduler.Timer timer = schedule(timeout, () -> limited.complete(fallback));
    return limited.whenComplete((_, _) -> timer.cancel());
  }

  /** Runs {@code task} at jittered intervals, also after a failure that leaves the scope open. */
  public void repeat(Duration interval, Runnable task) {
    schedule(
        alignDelay(addJitter(interval)),
        () -> {
          runGuarded(task);
          repeat(interval, task);
        });
  }

  /**
   * Runs {@code task} repeatedly, with a jittered interval from each completion to the next start.
   */
  public void repeatSequentially(Duration interval, Supplier<CompletableFuture<Void>> task) {
    repeatSequentially(() -> interval, task);
  }

  public void repeatSequentially(
      Supplier<Duration> interval, Supplier<CompletableFuture<Void>> task) {
    schedule(
        alignDelay(addJitter(interval.get())),
        () -> spawn(task.get().thenRun(() -> repeatSequentially(interval, task))));
  }

  /** Polls {@code condition}; for waits outside the request path. */
  public CompletableFuture<Void> waitUntil(BooleanSupplier condition) {
    var satisfied = new CompletableFuture<Void>();
    pollCondition(condition, satisfied);
    return satisfied;
  }

  private void pollCondition(BooleanSupplier condition, CompletableFuture<Void> satisfied) {
    if (condition.getAsBoolean()) {
      satisfied.complete(null);
    } else {
      schedule(Duration.ofMillis(50), () -> pollCondition(condition, satisfied));
    }
  }

  /** Runs CPU-bound {@code work} on immutable data off the event loop. */
  public <T> CompletableFuture<T> compute(Supplier<T> work) {
    return bind(() -> environment.scheduler().compute(work));
  }

  /** Starts {@code operation} and delivers its result, each only if the scope is still open. */
  public <T> CompletableFuture<T> bind(Supplier<CompletableFuture<T>> operation) {
    var bound = new CompletableFuture<T>();
    if (!closed) {
      CompletableFuture<T> started = operation.get();
      var entry =
          continuations.add(() -> {
            if (!closed) {
              var _ =
                  started.whenComplete((result, failure) -> {
                    if (failure == null) {
                      bound.complete(result);
                    } else {
                      bound.completeExceptionally(failure);
                    }
                  });
            }
          });
      var _ = started.whenComplete((_, _) -> runContinuation(entry));
    }
    return bound;
  }

  /** Lets {@code task} run unawaited, and reports its failure. */
  public void spawn(CompletableFuture<?> task) {
    var _ =
        task.whenComplete((_, failure) -> {
          if (failure != null) {
            reportFailure(Futures.unwrapFailure(failure));
          }
        });
  }

  public void close() {
    closed = true;
    continuations.clear();
    failureHandler = _ -> {};
  }

  private void reportFailure(Throwable failure) {
    failureHandler.accept(failure);
  }
}
