package io.cellfleet.server.eventloop;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Measures how late a loop runs a timer, which is how long any task would have waited. */
public final class LagProbe {
  private static final Duration INTERVAL = Duration.ofMillis(50);

  private LagProbe() {}

  /** Probes the event loop and each I/O loop, with one observer from {@code factory} for each. */
  public static void startProbingAll(NodeEventLoop loop, Supplier<LongConsumer> factory) {
    Stream.concat(loop.getIoLoops().stream(), Stream.of(loop.getNettyLoop()))
        .distinct()
        .forEach(probed -> startProbing(probed, factory.get()));
  }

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
