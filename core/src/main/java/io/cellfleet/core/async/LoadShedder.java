package io.cellfleet.core.async;

import java.time.Duration;

/**
 * Limits the requests in progress to what an overloaded node can finish soon.
 *
 * <p>A fixed limit is either too low for a node that waits for the store, or many seconds of work
 * for one that is out of CPU. So this limit applies only in the second case, and is then the number
 * of requests that completed in one to two recent periods. Old requests do not count against it:
 * they wait for a load or a failed owner, and use no CPU.
 */
public final class LoadShedder {
  private static final long PERIOD_NANOS = Duration.ofMillis(200).toNanos();
  private static final int COUNTED_PERIODS = 4;

  /** Far above the requests in progress of a node that is merely cold. */
  private static final int MIN_LIMIT = 512;

  /**
   * Below this delay of the event loop, the limit grows in inverse proportion. Completions alone
   * would keep it low after a slow period, because the limit in turn bounds the completions.
   */
  private static final long TARGET_DELAY_NANOS = Duration.ofMillis(80).toNanos();

  /**
   * Also applies until late probes prove to be overload. That takes three iterations of the event
   * loop, in which a node without any limit admits many seconds of work.
   */
  private static final double MAX_ADMITTED_PERIODS = 2;

  private final TaskScope scope;
  private final EventLoopMonitor eventLoop;
  private final int extraPeriods;

  /** A ring, indexed by the period in which the requests arrived. */
  private final int[] inProgressCounts = new int[COUNTED_PERIODS];

  private long currentPeriod;
  private int completionCount;
  private int recentCompletionCount;

  /** Creates a shedder whose limit is higher by the completions of {@code extraPeriods}. */
  public LoadShedder(TaskScope scope, EventLoopMonitor eventLoop, int extraPeriods) {
    this.scope = scope;
    this.eventLoop = eventLoop;
    this.extraPeriods = extraPeriods;
  }

  public boolean isOverloaded() {
    return eventLoop.isOverloaded();
  }

  public boolean isOverLimit() {
    boolean overloaded = isOverloaded();
    if (!overloaded && !eventLoop.hasLateProbe()) {
      return false;
    }
    advancePeriod(scope.readNanos());
    int inProgressCount = 0;
    for (int count : inProgressCounts) {
      inProgressCount += count;
    }
    double periods = overloaded ? computeAdmittedPeriods() : MAX_ADMITTED_PERIODS;
    return inProgressCount >= (periods + extraPeriods) * Math.max(MIN_LIMIT, recentCompletionCount);
  }

  public void startRequest(long arrivalNanos) {
    advancePeriod(arrivalNanos);
    addInProgress(arrivalNanos, 1);
  }

  public void finishRequest(long arrivalNanos) {
    // Old requests end together, as at a timeout, which is no evidence of capacity.
    if (addInProgress(arrivalNanos, -1)) {
      completionCount++;
    }
  }

  private double computeAdmittedPeriods() {
    double delayNanos = Math.max(1, eventLoop.getProbeDelayNanos());
    return Math.clamp(TARGET_DELAY_NANOS / delayNanos, 1, MAX_ADMITTED_PERIODS);
  }

  /** Returns false if a request from {@code arrivalNanos} is too old to be counted. */
  private boolean addInProgress(long arrivalNanos, int count) {
    long period = arrivalNanos / PERIOD_NANOS;
    if (period <= currentPeriod - COUNTED_PERIODS) {
      return false;
    }
    inProgressCounts[Math.floorMod(period, COUNTED_PERIODS)] += count;
    return true;
  }

  private void advancePeriod(long nowNanos) {
    long period = nowNanos / PERIOD_NANOS;
    currentPeriod = Math.max(currentPeriod, period - COUNTED_PERIODS);
    while (currentPeriod < period) {
      inProgressCounts[Math.floorMod(++currentPeriod, COUNTED_PERIODS)] = 0;
      // One slow period must not lower the limit just when it has caused a backlog.
      recentCompletionCount = Math.max(completionCount, recentCompletionCount * 9 / 10);
      completionCount = 0;
    }
  }
}
