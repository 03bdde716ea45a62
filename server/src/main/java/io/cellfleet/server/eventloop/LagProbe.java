package io.cellfleet.server.eventloop;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/** Measures how late a loop runs a timer, which is how long any task would have waited. */
public final class LagProbe {
  private static final Duration INTERVAL = Duration.ofMillis(50);

  private LagProbe() {}

  /** Passes each lag in nanoseconds to {@code observer}, on {@code loop}, until that ends. */
  public static void startProbing(EventLoop loop, LongConsumer observer) {
    long dueNanos = System.nanoTime() + INTERVAL.toNanos();
    var _ =
        loop.schedule(
            () -> {
              long lagNanos = System.nanoTime() - dueNanos;
              startProbing(loop, observer);
              observer.accept(lagNanos);
            },
            INTERVAL.toNanos(),
            TimeUnit.NANOSECONDS);
  }
}
