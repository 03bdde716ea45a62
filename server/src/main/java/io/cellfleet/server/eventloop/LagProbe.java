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

  /** Runs the probe before the other timers of its wakeup, whose duration is no lag. */
  private static final long LEAD_NANOS = 20_000;

  private LagProbe() {}

  /** Probes the event loop and each I/O loop, with one observer from {@code factory} for each. */
  public static void startProbingAll(NodeEventLoop loop, Supplier<LongConsumer> factory) {
    Stream.concat(loop.getIoLoops().stream(), Stream.of(loop.getNettyLoop()))
        .distinct()
        .forEach(probed -> startProbing(probed, factory.get()));
  }

  /** Passes each lag in nanoseconds to {@code observer}, on {@code loop}, until that ends. */
  public static void startProbing(EventLoop loop, LongConsumer observer) {
    long nowNanos = System.nanoTime();
    long delayNanos = TimerGrid.alignDelay(nowNanos, INTERVAL).toNanos() - LEAD_NANOS;
    long dueNanos = nowNanos + delayNanos;
    var _ =
        loop.schedule(
            () -> {
              long lagNanos = System.nanoTime() - dueNanos;
              startProbing(loop, observer);
              observer.accept(lagNanos);
            },
            delayNanos,
            TimeUnit.NANOSECONDS);
  }
}
