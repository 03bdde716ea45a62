package io.cellfleet.store;

import java.util.random.RandomGenerator;

/** Draws latencies from a {@link LatencyDistribution}. Not thread-safe. */
final class LatencySampler {
  private static final double LOGNORMAL_MEDIAN = 0.2;
  private static final double STANDARD_NORMAL_P99 = 2.3263;
  private static final double S3_MEDIAN = (30 - 20) / 130.0;
  private static final double S3_P99 = (90 - 20) / 130.0;

  /** The random walk's deviation after 1 s. Correlation is 0.9 after 100 ms and 0.3 after 1 s. */
  private static final double WALK_SIGMA = 0.5;

  private final LatencyDistribution distribution;
  private final RandomGenerator random;
  private double walkPosition;
  private long walkTimeNanos;

  LatencySampler(LatencyDistribution distribution, RandomGenerator random, long nowNanos) {
    this.distribution = distribution;
    this.random = random;
    this.walkPosition = random.nextDouble();
    this.walkTimeNanos = nowNanos;
  }

  /** Returns a position in the latency range, where 0 is its minimum and 1 its maximum. */
  double sampleFraction(long nowNanos) {
    return switch (distribution) {
      case UNIFORM -> random.nextDouble();
      case LOGNORMAL -> sampleLognormal(LOGNORMAL_MEDIAN, 1);
      case S3 -> sampleLognormal(S3_MEDIAN, S3_P99);
      case CORRELATED -> advanceWalk(nowNanos);
    };
  }

  private double sampleLognormal(double median, double p99) {
    return median * Math.pow(p99 / median, random.nextGaussian() / STANDARD_NORMAL_P99);
  }

  /** Brownian motion that is reflected at 0 and 1 has a uniform stationary distribution. */
  private double advanceWalk(long nowNanos) {
    double step = WALK_SIGMA * Math.sqrt((nowNanos - walkTimeNanos) / 1e9) * random.nextGaussian();
    walkTimeNanos = nowNanos;
    walkPosition = Math.abs(Math.IEEEremainder(walkPosition + step, 2));
    return walkPosition;
  }
}
