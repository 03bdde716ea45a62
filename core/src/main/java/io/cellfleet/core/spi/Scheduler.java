package io.cellfleet.core.spi;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The node's event loop. */
public interface Scheduler {
  /** A scheduled task. */
  interface Timer {
    /** Prevents the task from running, if it has not run yet. */
    void cancel();
  }

  /** Runs {@code task} on the event loop after {@code delay}, and never within this call. */
  Timer schedule(Duration delay, Runnable task);

  /**
   * Returns the delay to use for a periodic task. It can differ from {@code delay} by up to 13 ms,
   * so that several tasks share one wakeup.
   */
  default Duration alignDelay(Duration delay) {
    return delay;
  }

  /**
   * Runs CPU-bound {@code work}, which touches only immutable data, off the event loop. The future
   * fails with whatever {@code work} throws.
   */
  <T> CompletableFuture<T> compute(Supplier<T> work);

  /** Like {@link #compute}, for the encoding of a response. Such work delays no other kind. */
  default <T> CompletableFuture<T> computeForClient(Supplier<T> work) {
    return compute(work);
  }
}
