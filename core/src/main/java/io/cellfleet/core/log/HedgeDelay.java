package io.cellfleet.core.log;

import java.time.Duration;

/**
 * Estimates a high quantile of this node's commit latency, as TCP does for its retransmission
 * timeout. A batch that takes longer is probably held up by its writer and not by the store.
 */
final class HedgeDelay {

  private static final int DEVIATION_FACTOR = 4;

  /**
   * The length of the moving average. It is large because consecutive batches share a segment, so
   * their latencies are correlated.
   */
  private static final int SMOOTHING_SAMPLE_COUNT = 512;

  /** With a fast store, shorter delays would hedge on the jitter of the network. */
  private static final Duration MIN_DELAY = Duration.ofMillis(30);

  private static final Duration MAX_DELAY = Duration.ofMillis(700);

  private double meanNanos = Duration.ofMillis(100).toNanos();
  private double deviationNanos = meanNanos / DEVIATION_FACTOR;

  /** The initial values count as a few samples. */
  private int sampleCount = 4;

  void recordLatency(long latencyNanos) {
    sampleCount = Math.min(sampleCount + 1, SMOOTHING_SAMPLE_COUNT);
    double errorNanos = Math.min(latencyNanos, MAX_DELAY.toNanos()) - meanNanos;
    meanNanos += errorNanos / sampleCount;
    deviationNanos += (Math.abs(errorNanos) - deviationNanos) / sampleCount;
  }

  Duration getDelay() {
    return Duration.ofNanos(
        Math.clamp(
            (long) (meanNanos + DEVIATION_FACTOR * deviationNanos),
            MIN_DELAY.toNanos(),
            MAX_DELAY.toNanos()));
  }
}
