package io.cellfleet.simulator.environment;

import io.cellfleet.core.spi.Scheduler;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A request's future, which the first of its response and its timeout completes on the loop. */
final class PendingCall<T> {
  private final CompletableFuture<T> future = new CompletableFuture<>();
  private final EventLoop loop;
  private final Scheduler.Timer timeoutTimer;

  PendingCall(EventLoop loop, Duration timeout, Supplier<T> timeoutResult) {
    this.loop = loop;
    timeoutTimer = loop.schedule(timeout, () -> future.complete(timeoutResult.get()));
  }

  CompletableFuture<T> getFuture() {
    return future;
  }

  /** Notes that the response has begun to arrive, and will arrive whole. */
  void cancelTimeout() {
    loop.submit(timeoutTimer::cancel);
  }

  void complete(T result) {
    loop.submit(() -> {
      timeoutTimer.cancel();
      future.complete(result);
    });
  }
}
