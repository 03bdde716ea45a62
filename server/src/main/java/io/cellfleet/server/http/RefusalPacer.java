package io.cellfleet.server.http;

import io.cellfleet.core.spi.Clock;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Bounds the rate of one I/O loop's overload refusals, and with it their CPU time. A connection
 * sends its next request only after a response, so clients that retry at once would otherwise take
 * that time from the admitted requests.
 *
 * <p>Invariant: refusals leave in order, each within {@link #MAX_DELAY} and one tick.
 *
 * <p>Not thread-safe. The I/O loop owns each instance.
 */
final class RefusalPacer {
  /** A refusal and its request cost about a fifth of this. */
  static final Duration INTERVAL = Duration.ofNanos(100_000);

  /** Leaves half of the second within which a client can expect a refusal. */
  static final Duration MAX_DELAY = Duration.ofMillis(400);

  /** Refusals that are due within a tick leave together. */
  static final Duration TICK = Duration.ofMillis(4);

  private record Refusal(long dueNanos, Runnable sender) {}

  private final Clock clock;
  private final Consumer<Runnable> tickScheduler;
  private final Queue<Refusal> refusals = new ArrayDeque<>();
  private long latestDueNanos;

  /** {@code tickScheduler} runs its argument on the I/O loop after {@link #TICK}. */
  RefusalPacer(Clock clock, Consumer<Runnable> tickScheduler) {
    this.clock = clock;
    this.tickScheduler = tickScheduler;
    this.latestDueNanos = clock.readNanos();
  }

  /** Runs {@code sender} now, or in a later task if that would exceed the rate. */
  void submitRefusal(Runnable sender) {
    long nowNanos = clock.readNanos();
    long delayNanos =
        Math.clamp(latestDueNanos + INTERVAL.toNanos() - nowNanos, 0, MAX_DELAY.toNanos());
    latestDueNanos = nowNanos + delayNanos;
    if (refusals.isEmpty() && delayNanos < TICK.toNanos()) {
      sender.run();
      return;
    }
    refusals.add(new Refusal(latestDueNanos, sender));
    if (refusals.size() == 1) {
      tickScheduler.accept(this::sendDueRefusals);
    }
  }

  private void sendDueRefusals() {
    long nowNanos = clock.readNanos();
    List<Refusal> due = new ArrayList<>();
    while (!refusals.isEmpty() && refusals.element().dueNanos() - nowNanos < TICK.toNanos()) {
      due.add(refusals.remove());
    }
    if (!refusals.isEmpty()) {
      tickScheduler.accept(this::sendDueRefusals);
    }
    due.forEach(refusal -> refusal.sender().run());
  }
}
