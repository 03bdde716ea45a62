package io.cellfleet.core.async;

import java.time.Duration;

/** Detects that the node is out of CPU, from timers that keep running late. */
public final class EventLoopMonitor {
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(40);
  private static final Duration MAX_PROBE_DELAY = PROBE_INTERVAL.plusMillis(20);

  /** One late probe is a pause, after which nothing needs to be refused. */
  private static final int MAX_LATE_PROBES = 3;

  private static final Duration OVERLOAD_LIFETIME = Duration.ofSeconds(2);

  private final TaskScope scope;
  private long overloadNanos;
  private int lateProbeCount;

  public EventLoopMonitor(TaskScope scope) {
    this.scope = scope;
    scheduleProbe();
  }

  boolean isOverloaded() {
    return !scope.hasElapsed(overloadNanos, OVERLOAD_LIFETIME);
  }

  private void scheduleProbe() {
    long startNanos = scope.readNanos();
    scope.schedule(
        PROBE_INTERVAL,
        () -> {
          lateProbeCount = scope.hasElapsed(startNanos, MAX_PROBE_DELAY) ? lateProbeCount + 1 : 0;
          if (lateProbeCount >= MAX_LATE_PROBES) {
            overloadNanos = scope.readNanos();
          }
          scheduleProbe();
        });
  }
}
