package io.cellfleet.core.log;

import java.time.Duration;

/**
 * Lengthens the time between a client's calls to its log's writer while those calls queue.
 *
 * <p>A writer's CPU time depends on the number of calls far more than on their records. If it is
 * short of CPU, fewer calls therefore shorten every commit. {@code journal/writer-load.md} has the
 * measurements.
 */
final class BatchPacer {
  /** A record waits half an interval on average, which this makes equal to the queueing delay. */
  private static final int INTERVAL_PER_QUEUE_DELAY = 2;

  private static final int MAX_INTERVAL_FACTOR = 4;

  /** About a second of calls, so that one pause of the writer changes little. */
  private static final int AVERAGED_CALL_COUNT = 256;

  private static final long MAX_SAMPLE_NANOS = Duration.ofMillis(40).toNanos();

  /** The delay without a queue is the lowest of this many calls and as many before. */
  private static final int CALLS_PER_PERIOD = 4_096;

  private double meanQueueNanos;
  private long periodMinNanos = Long.MAX_VALUE;
  private long previousPeriodMinNanos = Long.MAX_VALUE;
  private int periodCallCount;

  /**
   * {@code hopNanos} is a call's round trip without the time that the writer waited for the store.
   */
  void recordCall(long hopNanos) {
    if (++periodCallCount == CALLS_PER_PERIOD) {
      periodCallCount = 0;
      previousPeriodMinNanos = periodMinNanos;
      periodMinNanos = Long.MAX_VALUE;
    }
    periodMinNanos = Math.min(periodMinNanos, hopNanos);
    long queueNanos =
        Math.min(MAX_SAMPLE_NANOS, hopNanos - Math.min(periodMinNanos, previousPeriodMinNanos));
    meanQueueNanos += (queueNanos - meanQueueNanos) / AVERAGED_CALL_COUNT;
  }

  Duration computeInterval(Duration minInterval) {
    long minNanos = minInterval.toNanos();
    return Duration.ofNanos(
        Math.clamp(
            (long) (INTERVAL_PER_QUEUE_DELAY * meanQueueNanos),
            minNanos,
            MAX_INTERVAL_FACTOR * minNanos));
  }
}
