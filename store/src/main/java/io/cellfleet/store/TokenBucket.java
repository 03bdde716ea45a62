package io.cellfleet.store;

/** A rate limiter that starts full and holds one second of tokens. Not thread-safe. */
final class TokenBucket {
  private double tokenCount = Double.POSITIVE_INFINITY;
  private long refillTimeNanos;

  private int consumedCount;

  /** One token admits a request of any {@code cost}; later requests wait for the rest. */
  boolean tryAcquire(int cost, double ratePerSecond, long nowNanos) {
    if (refillTokens(ratePerSecond, nowNanos) < 1) {
      return false;
    }
    tokenCount -= cost;
    consumedCount += cost;
    return true;
  }

  /**
   * Returns the balance, which is negative after a large batch, or after partitions have spent the
   * same tokens.
   */
  double refillTokens(double ratePerSecond, long nowNanos) {
    double refill = ratePerSecond * ((nowNanos - refillTimeNanos) / 1e9);
    tokenCount = Math.min(Math.ceil(ratePerSecond), tokenCount + refill);
    refillTimeNanos = nowNanos;
    return tokenCount;
  }

  void removeTokens(double count) {
    tokenCount -= count;
  }

  /** Returns the number of tokens that were acquired since the previous call. */
  int takeConsumedCount() {
    int count = consumedCount;
    consumedCount = 0;
    return count;
  }

  /** Adopts a balance that includes the consumption up to {@link #takeConsumedCount}. */
  void setBalance(double balance, long nowNanos) {
    tokenCount = balance - consumedCount;
    refillTimeNanos = nowNanos;
  }
}
