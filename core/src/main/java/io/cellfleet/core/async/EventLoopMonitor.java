package io.cellfleet.core.async;

import java.time.Duration;

/** Detects that the node is out of CPU, from timers that keep running late. */
public final class EventLoopMonitor {
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(40);
  private static final Duration MAX_PROBE_DELAY = PROBE_INTERVAL.plusMillis(20);

  /** One late probe may be only a pause. */
  private static final int MAX_LATE_PROBES = 3;

  private static final Duration OVERLOAD_LIFETIME = Duration.ofSeconds(2);

  private final TaskScope scope;
  private long overloadNanos;
  private long probeStartNanos;
  private long lastDelayNanos;
  private int lateProbeCount;

  public EventLoopMonitor(TaskScope scope) {
    this.scope = scope;
    scheduleProbe();
  }

  public boolean isOverloaded() {
    return !scope.hasElapsed(overloadNanos, OVERLOAD_LIFETIME);
  }

  /** Returns whether the last probe was late, or the pending one already is. */
  boolean hasLateProbe() {
    return lateProbeCount > 0 || scope.hasElapsed(probeStartNanos, MAX_PROBE_DELAY);
  }

  /** Returns how late the last probe ran, or how late the pending one is, if that is more. */
  long getProbeDelayNanos() {
    return Math.max(lastDelayNanos, measurePendingDelayNanos());
  }

  private long measurePendingDelayNanos() {
    return scope.readNanos() - probeStartNanos - PROBE_INTERVAL.toNanos();
  }

  private void scheduleProbe() {
    probeStartNanos = scope.readNanos();
    scope.schedule(
        PROBE_INTERVAL,
        () -> {
          lastDelayNanos = measurePendingDelayNanos();
          lateProbeCount =
              scope.hasElapsed(probeStartNanos, MAX_PROBE_DELAY) ? lateProbeCount + 1 : 0;
          if (lateProbeCount >= MAX_LATE_PROBES) {
            overloadNanos = scope.readNanos();
          }
          scheduleProbe();
        });
  }
}
