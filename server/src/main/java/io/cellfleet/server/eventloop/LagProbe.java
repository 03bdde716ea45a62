package io.cellfleet.server.eventloop;

import io.cellfleet.core.spi.Scheduler;
import java.time.Duration;
import java.util.function.LongConsumer;

/** Measures how late the event loop runs a timer, which is how long any task would have waited. */
public final class LagProbe {
  private static final Duration INTERVAL = Duration.ofMillis(50);

  private LagProbe() {}

  /** Passes each lag in nanoseconds to {@code observer}, on the event loop, until that ends. */
  public static void startProbing(Scheduler scheduler, LongConsumer observer) {
    long dueNanos = System.nanoTime() + INTERVAL.toNanos();
    scheduler.schedule(
        INTERVAL,
        () -> {
          long lagNanos = System.nanoTime() - dueNanos;
          startProbing(scheduler, observer);
          observer.accept(lagNanos);
        });
  }
}
