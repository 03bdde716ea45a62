package io.cellfleet.core.log;

import java.time.Duration;

/**
 * Limits a log's bytes per second to what its link delivers, once uploads queue on the way to the
 * store.
 *
 * <p>Overlapping PUTs repeat each record about thirty times. If the link cannot carry that, commits
 * slow down, more records are unconfirmed, and each PUT grows further. Fewer PUTs are then faster.
 * A queue delays every request, so it raises even the lowest latency, which the store's own spread
 * does not. {@code journal/paired-commits.md} has the measurements.
 */
final class UploadBackoff {
  private static final int SAMPLES_PER_ROUND = 24;
  private static final long MAX_QUEUE_NANOS = Duration.ofMillis(20).toNanos();

  /** A stall also delays all requests in flight, but they then complete within this time. */
  private static final long MIN_QUEUE_AGE_NANOS = Duration.ofMillis(200).toNanos();

  /** The latency without a queue is the lowest within this period and the previous one. */
  private static final long BASE_PERIOD_NANOS = Duration.ofSeconds(30).toNanos();

  /** At a lower rate the uploads are not the cause of a delay, and fewer would not help. */
  private static final double MIN_BYTES_PER_SECOND = 10 << 20;

  /** The share of the delivered rate at which a queue drains. */
  private static final double DRAIN_FACTOR = 0.85;

  /** The limit then rises slowly at first, since the link's rate is near, and ever faster. */
  private static final double DOUBLING_SECONDS = 6;

  private static final double MAX_INTERVAL_SECONDS = 0.2;

  private double limitedBytesPerSecond = Double.POSITIVE_INFINITY;
  private long limitNanos;

  private int sampleCount;
  private boolean roundHasQueue;
  private long roundMinNanos = Long.MAX_VALUE;
  private long periodMinNanos = Long.MAX_VALUE;
  private long previousPeriodMinNanos = Long.MAX_VALUE;
  private long periodStartNanos;

  /** The consecutive rounds that have found a queue. */
  private int queuedRoundCount;

  /** The delivered rate is measured from the end of one of those rounds. */
  private long measurementNanos;

  private long measuredBytes;

  /** Returns the least interval for segments of {@code segmentBytes}, and marks as large. */
  Duration computeInterval(long segmentBytes, long nowNanos) {
    return Duration.ofNanos(
        (long) (1e9 * Math.min(MAX_INTERVAL_SECONDS, 2 * segmentBytes / computeLimit(nowNanos))));
  }

  private double computeLimit(long nowNanos) {
    double progress = Math.max(0, nowNanos - limitNanos) / 1e9 / DOUBLING_SECONDS;
    return limitedBytesPerSecond * StrictMath.pow(2, progress * (1 + progress) / 2);
  }

  void recordUpload(int byteCount, long latencyNanos, long nowNanos) {
    measuredBytes += byteCount;
    // On a slow link, a segment and its mark take long to send even without a queue.
    double sendSeconds = 2.0 * byteCount / computeLimit(nowNanos);
    roundMinNanos = Math.min(roundMinNanos, latencyNanos);
    roundHasQueue &=
        latencyNanos - sendSeconds * 1e9 - Math.min(periodMinNanos, previousPeriodMinNanos)
            > MAX_QUEUE_NANOS;
    if (++sampleCount == SAMPLES_PER_ROUND) {
      updateBaseLatency(nowNanos);
      finishRound(roundHasQueue, nowNanos);
      roundHasQueue = true;
      sampleCount = 0;
      roundMinNanos = Long.MAX_VALUE;
    }
  }

  private void updateBaseLatency(long nowNanos) {
    if (nowNanos - periodStartNanos >= BASE_PERIOD_NANOS) {
      periodStartNanos = nowNanos;
      previousPeriodMinNanos = periodMinNanos;
      periodMinNanos = Long.MAX_VALUE;
    }
    periodMinNanos = Math.min(periodMinNanos, roundMinNanos);
  }

  private void finishRound(boolean foundQueue, long nowNanos) {
    queuedRoundCount = foundQueue ? queuedRoundCount + 1 : 0;
    long ageNanos = nowNanos - measurementNanos;
    double deliveredPerSecond = measuredBytes * 1e9 / Math.max(1, ageNanos);
    // Near the limit, a queue is expected and needs less evidence. Otherwise the second round is
    // skipped too, since it may span a stall.
    boolean expected = computeLimit(nowNanos) < 2 * deliveredPerSecond;
    if (queuedRoundCount > (expected ? 1 : 2)) {
      if (ageNanos < (expected ? MIN_QUEUE_AGE_NANOS / 4 : MIN_QUEUE_AGE_NANOS)) {
        return;
      }
      if (deliveredPerSecond > MIN_BYTES_PER_SECOND) {
        limitedBytesPerSecond = DRAIN_FACTOR * deliveredPerSecond;
        limitNanos = nowNanos;
        queuedRoundCount = 0;
      }
    }
    measurementNanos = nowNanos;
    measuredBytes = 0;
  }
}
