package io.cellfleet.bench.report;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import org.jspecify.annotations.Nullable;

/**
 * Write latency before a fault, and in each interval after its start. An interval is abnormal if
 * over 0.5% of the writes scheduled in it take over twice the p99 from before. Thread-safe.
 */
record RecoveryTimeline(LatencyRecorder baseline, ConcurrentMap<Long, LatencyRecorder> intervals) {
  private static final long INTERVAL_US = 250_000;

  /** Less than the share of one node in a fleet of 60, and more than outliers reach. */
  private static final double MAX_SLOW_SHARE = 0.005;

  private static final long MIN_NORMAL_DURATION_US = 3_000_000;

  RecoveryTimeline() {
    this(LatencyRecorder.createCoarse(), new ConcurrentHashMap<>());
  }

  /** {@code offsetUs} is the write's scheduled time, relative to the start of the fault. */
  void addWrite(long offsetUs, long latencyUs) {
    (offsetUs < 0 ? baseline : getInterval(offsetUs / INTERVAL_US)).recordDuration(latencyUs);
  }

  void addAll(RecoveryTimeline other) {
    baseline.addAll(other.baseline);
    other.intervals.forEach((index, interval) -> getInterval(index).addAll(interval));
  }

  /**
   * Returns the time from which latency was normal for 3 s and for the rest of the fault, or null
   * if that was not seen within {@code observedUs}.
   */
  @Nullable Double findSecondsUntilNormal(long faultDurationUs, long observedUs) {
    long normalUs = 0;
    for (long index : findAbnormalIntervals()) {
      if (index * INTERVAL_US < Math.max(faultDurationUs, normalUs + MIN_NORMAL_DURATION_US)) {
        normalUs = (index + 1) * INTERVAL_US;
      }
    }
    return normalUs + MIN_NORMAL_DURATION_US <= observedUs ? normalUs / 1e6 : null;
  }

  double sumAbnormalSeconds() {
    return findAbnormalIntervals().size() * (INTERVAL_US / 1e6);
  }

  private List<Long> findAbnormalIntervals() {
    double thresholdMs = 2 * baseline.toLatency().p99Ms();
    return intervals.entrySet().stream()
        .filter(interval ->
            interval.getValue().countAtLeast(thresholdMs)
                > MAX_SLOW_SHARE * interval.getValue().toLatency().count())
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }

  private LatencyRecorder getInterval(long index) {
    return intervals.computeIfAbsent(index, _ -> LatencyRecorder.createCoarse());
  }
}
