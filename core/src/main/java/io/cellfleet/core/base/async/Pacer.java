package io.cellfleet.core.base.async;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Spaces tasks evenly, so that their total cost stays below a rate. Confined to the event loop. */
public final class Pacer {
  private final TaskScope scope;
  private final double nanosPerUnit;
  private long nextStartNanos;

  public Pacer(TaskScope scope, long unitsPerSecond) {
    this.scope = scope;
    this.nanosPerUnit = 1e9 / unitsPerSecond;
    this.nextStartNanos = scope.readNanos();
  }

  /** Completes when a task that costs {@code units} may start. */
  public CompletableFuture<Void> acquireUnits(long units) {
    long nowNanos = scope.readNanos();
    long delayNanos = Math.max(0, nextStartNanos - nowNanos);
    nextStartNanos = nowNanos + delayNanos + (long) (units * nanosPerUnit);
    return delayNanos == 0 ? completedFuture(null) : scope.sleep(Duration.ofNanos(delayNanos));
  }
}
