package io.cellfleet.core.log;

import java.time.Duration;
import java.util.Arrays;
import java.util.function.Supplier;

/**
 * Chooses the interval between a log's segments, so that PUTs are paid for only where they shorten
 * commits.
 *
 * <p>A record commits with the first of the overlapping PUTs that hold it. More PUTs help much if
 * their latencies are spread widely and independently, and little if they are alike. This class
 * replays recent latencies at each candidate interval, and minimizes the predicted commit latency
 * plus the price of the PUT rate. {@code journal/one-log.md} has the resulting costs and latencies.
 */
final class SegmentPacer {

  /** The candidates, as multiples of the minimum interval. */
  private static final double[] INTERVAL_FACTORS = {1, 1.2, 1.4, 1.7, 2, 2.4, 2.8, 3.4, 4};

  /**
   * Converts a PUT rate to milliseconds of latency. With this value, 15,000 records per second on a
   * store with 20-150 ms of uniform latency justify the minimum interval.
   */
  private static final double PUT_PRICE = 600;

  private static final int SAMPLE_COUNT = 1_024;
  private static final int SAMPLES_PER_PREDICTION = 128;

  /** Short, so that a standby log reaches its full rate as soon as it gets the load. */
  private static final double RATE_PERIOD_SECONDS = 0.1;

  private final Supplier<Duration> minInterval;
  private final double[] latenciesMillis = new double[SAMPLE_COUNT];

  /**
   * The mean commit latency for each of {@code INTERVAL_FACTORS}; 0 before the first prediction.
   */
  private final double[] predictionsMillis = new double[INTERVAL_FACTORS.length];

  private long sampleCount;
  private double recordsPerSecond;
  private long rateNanos;

  SegmentPacer(Supplier<Duration> minInterval) {
    this.minInterval = minInterval;
  }

  void addRecords(int recordCount) {
    recordsPerSecond += recordCount / RATE_PERIOD_SECONDS;
  }

  void recordPutLatency(long latencyNanos) {
    latenciesMillis[(int) (sampleCount++ % SAMPLE_COUNT)] = latencyNanos / 1e6;
    if (sampleCount % SAMPLES_PER_PREDICTION == 0) {
      Arrays.setAll(
          predictionsMillis,
          index -> predictLatencyMillis(INTERVAL_FACTORS[index] * getMinMillis()));
    }
  }

  Duration computeInterval(long nowNanos) {
    recordsPerSecond *= StrictMath.exp((rateNanos - nowNanos) / 1e9 / RATE_PERIOD_SECONDS);
    rateNanos = nowNanos;
    int bestIndex = 0;
    for (int index = 1; index < INTERVAL_FACTORS.length; index++) {
      if (sampleCount >= SAMPLES_PER_PREDICTION && computeCost(index) < computeCost(bestIndex)) {
        bestIndex = index;
      }
    }
    return Duration.ofNanos((long) (INTERVAL_FACTORS[bestIndex] * minInterval.get().toNanos()));
  }

  /**
   * Returns the predicted latency plus the price of the PUTs, in milliseconds, for {@code
   * INTERVAL_FACTORS[index]}. The price falls with the square root of {@code recordsPerSecond}, not
   * linearly, so that a lightly loaded fleet still commits quickly. It rises with {@code
   * minInterval}, which favors larger factors.
   */
  private double computeCost(int index) {
    return predictionsMillis[index]
        + PUT_PRICE * Math.sqrt(getMinMillis() / (1 + recordsPerSecond)) / INTERVAL_FACTORS[index];
  }

  private double predictLatencyMillis(double intervalMillis) {
    int count = (int) Math.min(sampleCount, SAMPLE_COUNT);
    double commitMillis = Double.POSITIVE_INFINITY;
    double totalMillis = 0;
    for (int index = count - 1; index >= 0; index--) {
      // A record commits when the first PUT that holds it completes: that of segment index, or that
      // of a later segment, which starts at least intervalMillis later.
      commitMillis = Math.min(latenciesMillis[index], commitMillis + intervalMillis);
      totalMillis += commitMillis;
    }
    return totalMillis / count + intervalMillis / 2;
  }

  private double getMinMillis() {
    return minInterval.get().toNanos() / 1e6;
  }
}
