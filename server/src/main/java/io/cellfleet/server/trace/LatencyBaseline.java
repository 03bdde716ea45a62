package io.cellfleet.server.trace;

import com.google.common.collect.EvictingQueue;
import io.cellfleet.core.base.trace.Stage;
import io.cellfleet.core.base.trace.StageDurations;
import java.time.Duration;
import java.util.Arrays;
import java.util.Queue;
import java.util.function.ToLongFunction;

/**
 * What is normal for the recent commands, or queries, of one entry node. Samples are spaced in
 * time, so the burst of responses after a stall does not raise the limit that identifies them as
 * slow.
 *
 * <p>Thread-safe.
 */
final class LatencyBaseline {
  private static final long SAMPLE_INTERVAL_NANOS = Duration.ofMillis(20).toNanos();
  private static final int SAMPLE_COUNT = 256;
  private static final int SAMPLES_PER_UPDATE = 32;
  private static final double SLOW_QUANTILE = 0.9;
  private static final long MIN_SLOW_MICROS = 10_000;

  /** A node on which every request is slow still explains them. */
  private static final long MAX_SLOW_MICROS = 100_000;

  private final Queue<StageDurations> samples = EvictingQueue.create(SAMPLE_COUNT);
  private long totalSampleCount;
  private volatile long nextSampleNanos;
  private volatile long slowMicros = MAX_SLOW_MICROS;
  private volatile StageDurations medians = new StageDurations();

  LatencyBaseline(long nowNanos) {
    nextSampleNanos = nowNanos;
  }

  boolean isSlow(StageDurations durations) {
    return durations.sumMicros() > slowMicros;
  }

  /** Returns each stage's median. The caller must not modify the result. */
  StageDurations getMedians() {
    return medians;
  }

  /** May retain {@code durations}, so the caller must not modify it afterwards. */
  void offerSample(StageDurations durations, long nowNanos) {
    if (nowNanos - nextSampleNanos >= 0) {
      nextSampleNanos = nowNanos + SAMPLE_INTERVAL_NANOS;
      addSample(durations);
    }
  }

  private synchronized void addSample(StageDurations durations) {
    samples.add(durations);
    if (++totalSampleCount < SAMPLES_PER_UPDATE || totalSampleCount % SAMPLES_PER_UPDATE == 0) {
      var updated = new StageDurations();
      for (Stage stage : Stage.ALL) {
        updated.addNanos(stage, 1_000 * computeQuantile(sample -> sample.getMicros(stage), 0.5));
      }
      medians = updated;
      slowMicros =
          Math.clamp(
              computeQuantile(StageDurations::sumMicros, SLOW_QUANTILE),
              MIN_SLOW_MICROS,
              MAX_SLOW_MICROS);
    }
  }

  private long computeQuantile(ToLongFunction<StageDurations> getValue, double quantile) {
    long[] values = samples.stream().mapToLong(getValue).toArray();
    Arrays.sort(values);
    return values[(int) (quantile * (values.length - 1))];
  }
}
