package io.cellfleet.core.base.async;

import java.time.Duration;

/** Detects that the node is out of CPU, from the queueing delay of requests and of a timer. */
public final class EventLoopMonitor {
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(40);
  private static final Duration MAX_DELAY = Duration.ofMillis(20);

  /** One late probe may be only a pause. */
  private static final int MAX_LATE_PROBES = 3;

  private static final Duration OVERLOAD_TTL = Duration.ofSeconds(2);

  private static final Duration MIN_PAUSE = Duration.ofSeconds(1);

  private final TaskScope scope;
  private long overloadNanos;
  private long probeNanos;
  private long resumeNanos;

  /** The longest delay since the last probe. */
  private long longestDelayNanos;

  private int lateProbeCount;

  public EventLoopMonitor(TaskScope scope) {
    this.scope = scope;
  }

  public void startTimers() {
    scheduleProbe();
  }

  public boolean isOverloaded() {
    return !scope.hasElapsed(overloadNanos, OVERLOAD_TTL);
  }

  /** Returns whether the process has resumed from a long pause within the last {@code period}. */
  public boolean hasResumedWithin(Duration period) {
    return scope.hasElapsed(probeNanos, MIN_PAUSE) || !scope.hasElapsed(resumeNanos, period);
  }

  /** Notes that a task has waited {@code delayNanos} for the event loop. */
  public void recordDelay(long delayNanos) {
    longestDelayNanos = Math.max(longestDelayNanos, delayNanos);
  }

  private void scheduleProbe() {
    probeNanos = scope.readNanos();
    Duration delay = scope.alignDelay(PROBE_INTERVAL);
    long dueNanos = probeNanos + delay.toNanos();
    scope.schedule(
        delay,
        () -> {
          if (scope.hasElapsed(probeNanos, MIN_PAUSE)) {
            resumeNanos = scope.readNanos();
          }
          recordDelay(scope.readNanos() - dueNanos);
          lateProbeCount = longestDelayNanos >= MAX_DELAY.toNanos() ? lateProbeCount + 1 : 0;
          longestDelayNanos = 0;
          if (lateProbeCount >= MAX_LATE_PROBES) {
            overloadNanos = scope.readNanos();
          }
          scheduleProbe();
        });
  }
}
