package io.cellfleet.core.log;

import com.google.common.collect.Comparators;
import io.cellfleet.core.base.async.DecayingRate;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Chooses the interval between overlapping store requests, of which the first to succeed serves all
 * that arrived before its start. Requests are thus paid for only where they shorten that wait.
 *
 * <p>More requests help much if their latencies are spread widely and independently, and little if
 * they are alike. This class replays recent latencies at each candidate interval, and minimizes the
 * logarithm of the predicted wait plus the price of the request rate. So a gain counts in
 * proportion to the store's own latency. {@code journal/paired-commits.md} has the costs and
 * latencies.
 */
final class RequestPacer {
  /**
   * The price of one segment with its mark per millisecond. With this value, 1,500 records per
   * second on a store with 20-150 ms of uniform latency justify the default minimum interval.
   */
  static final double COMMIT_PRICE = 23;

  /** A GET costs a twenty-fifth as much as two PUTs, but almost half as much CPU time. */
  static final double BARRIER_PRICE = 4;

  /**
   * The price falls in proportion to a predicted wait below this one. Only directory buckets and
   * self-hosted stores are that fast, and their requests cost a quarter as much, or nothing.
   */
  private static final double FULL_PRICE_WAIT_MILLIS = 25;

  /** The candidates, as multiples of the minimum interval. */
  private static final double[] INTERVAL_FACTORS = {1, 1.2, 1.4, 1.7, 2, 2.4, 2.8, 3.4, 4};

  /**
   * A lone arrival gets this many requests, if they shorten its wait by {@code MIN_REPEAT_GAIN}.
   */
  private static final int REPEATED_ATTEMPT_COUNT = 3;

  private static final double MIN_REPEAT_GAIN = 0.1;

  private static final int SAMPLE_COUNT = 1_024;
  private static final int SAMPLES_PER_PREDICTION = 128;

  /** Short, so that a standby log reaches its full rate as soon as it gets the load. */
  private static final Duration DEMAND_PERIOD = Duration.ofMillis(100);

  private final Supplier<Duration> minInterval;
  private final BooleanSupplier throttled;
  private final double price;
  private final double[] latenciesMillis = new double[SAMPLE_COUNT];

  /** The logarithm of the mean wait for each of {@code INTERVAL_FACTORS}. */
  private final double[] predictions = new double[INTERVAL_FACTORS.length];

  private final DecayingRate demand = new DecayingRate(DEMAND_PERIOD);

  private final UploadBackoff backoff = new UploadBackoff();

  private long sampleCount;

  private boolean repeatsHelp = true;
  private double priceFactor = 1;

  /** While {@code throttled} returns true, a lone arrival gets only one request. */
  RequestPacer(Supplier<Duration> minInterval, BooleanSupplier throttled, double price) {
    this.minInterval = minInterval;
    this.throttled = throttled;
    this.price = price;
  }

  /** Counts {@code count} records or barriers that wait for a request. */
  void addDemand(int count, long nowNanos) {
    demand.addEvents(count, nowNanos);
  }

  void recordLatency(long latencyNanos) {
    latenciesMillis[(int) (sampleCount++ % SAMPLE_COUNT)] = latencyNanos / 1e6;
    if (sampleCount % SAMPLES_PER_PREDICTION == 0) {
      Arrays.setAll(
          predictions,
          index -> StrictMath.log(predictWaitMillis(INTERVAL_FACTORS[index] * getMinMillis())));
      priceFactor = Math.min(1, StrictMath.exp(predictions[0]) / FULL_PRICE_WAIT_MILLIS);
      repeatsHelp =
          predictLoneWaitMillis(REPEATED_ATTEMPT_COUNT)
              < (1 - MIN_REPEAT_GAIN) * predictLoneWaitMillis(1);
    }
  }

  /** Notes a successful PUT of either kind, so that the interval grows if uploads queue. */
  void recordUpload(int byteCount, long latencyNanos, long nowNanos) {
    backoff.recordUpload(byteCount, latencyNanos, nowNanos);
  }

  /** Returns how many requests should start after an arrival, even if nothing else arrives. */
  int getMinAttemptCount() {
    return repeatsHelp && !throttled.getAsBoolean() ? REPEATED_ATTEMPT_COUNT : 1;
  }

  /** A PUT that started now would hold {@code unconfirmedBytes}. */
  Duration computeInterval(long nowNanos, long unconfirmedBytes) {

    // The price falls with the square root of the demand, not linearly, so that a lightly loaded
    // fleet is still fast.
    double demandPerSecond = demand.getRate(nowNanos);
    double minIntervalPrice = priceFactor * price / Math.sqrt(1 + demandPerSecond) / getMinMillis();
    int bestIndex = 0;
    for (int index = 1; index < INTERVAL_FACTORS.length; index++) {
      if (sampleCount >= SAMPLES_PER_PREDICTION
          && computeCost(index, minIntervalPrice) < computeCost(bestIndex, minIntervalPrice)) {
        bestIndex = index;
      }
    }
    // If the arrivals need fewer requests than that interval permits, spacing them saves nothing.
    double factor =
        demandPerSecond * REPEATED_ATTEMPT_COUNT * INTERVAL_FACTORS[bestIndex] * getMinMillis()
                < 1_000
            ? 1
            : INTERVAL_FACTORS[bestIndex];
    return Comparators.max(
        Duration.ofNanos((long) (factor * minInterval.get().toNanos())),
        backoff.computeInterval(unconfirmedBytes, nowNanos));
  }

  private double computeCost(int index, double minIntervalPrice) {
    return predictions[index] + minIntervalPrice / INTERVAL_FACTORS[index];
  }

  private double predictWaitMillis(double intervalMillis) {
    int count = (int) Math.min(sampleCount, SAMPLE_COUNT);
    double waitMillis = Double.POSITIVE_INFINITY;
    double totalMillis = 0;
    for (int index = count - 1; index >= 0; index--) {
      // The wait ends with request index, or with a later one, which starts at least intervalMillis
      // later.
      waitMillis = Math.min(latenciesMillis[index], waitMillis + intervalMillis);
      totalMillis += waitMillis;
    }
    return totalMillis / count + intervalMillis / 2;
  }

  /** Predicts the wait of an arrival that gets {@code attemptCount} requests on a quiet log. */
  private double predictLoneWaitMillis(int attemptCount) {
    int count = (int) Math.min(sampleCount, SAMPLE_COUNT);
    double intervalMillis = getMinMillis();
    double totalMillis = 0;
    for (int index = 0; index < count; index++) {
      double waitMillis = Double.POSITIVE_INFINITY;
      for (int attempt = 0; attempt < attemptCount; attempt++) {
        // Samples are in the order of completion, so neighbors are somewhat alike. That understates
        // the gain.
        waitMillis =
            Math.min(
                waitMillis, latenciesMillis[(index + attempt) % count] + attempt * intervalMillis);
      }
      totalMillis += waitMillis;
    }
    return totalMillis / count;
  }

  private double getMinMillis() {
    return minInterval.get().toNanos() / 1e6;
  }
}
