package io.cellfleet.core.base.async;

import java.time.Duration;

/** The rate of an event per second, as an exponential moving average. */
public final class DecayingRate {
  private final double periodSeconds;

  private double rate;
  private long updateNanos;

  /** An event's weight falls to 1/e after {@code period}. */
  public DecayingRate(Duration period) {
    this.periodSeconds = period.toNanos() / 1e9;
  }

  public void addEvents(int count, long nowNanos) {
    rate = getRate(nowNanos) + count / periodSeconds;
    updateNanos = nowNanos;
  }

  public double getRate(long nowNanos) {
    return rate * StrictMath.exp(Math.min(0, updateNanos - nowNanos) / 1e9 / periodSeconds);
  }
}
