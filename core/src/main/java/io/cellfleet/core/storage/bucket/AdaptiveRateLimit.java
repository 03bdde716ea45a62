package io.cellfleet.core.storage.bucket;

import io.cellfleet.core.base.async.TaskScope;
import java.time.Duration;

/**
 * A token bucket that discovers this node's share of the store's request rate.
 *
 * <p>There is no limit until the store throttles. Each throttling episode cuts the rate to a
 * fraction of what the node was sending; the rate then grows slowly at first, since the limit is
 * near, and ever faster while no further episode occurs.
 */
final class AdaptiveRateLimit {
  private static final double DECREASE_FACTOR = 0.75;
  private static final double DOUBLING_SECONDS = 2;
  private static final double MIN_RATE = 4;
  private static final double MIN_BURST = 3;
  private static final double BURST_SECONDS = 0.02;

  /** Responses within this time of a decrease answer requests that were sent before it. */
  private static final Duration EPISODE = Duration.ofMillis(300);

  private static final Duration LIMIT_TTL = Duration.ofSeconds(7);

  private final TaskScope scope;
  private long decreaseNanos;
  private double decreasedRate;
  private long refillNanos;
  private double tokens;

  /** Requests per second, as an exponential moving average with a time constant of one second. */
  private double sendRate;

  AdaptiveRateLimit(TaskScope scope) {
    this.scope = scope;
  }

  boolean isLimited() {
    return !scope.hasElapsed(decreaseNanos, LIMIT_TTL);
  }

  /** Returns the time until a token is available, which is zero if one is. */
  Duration getDelay() {
    refillTokens();
    return !isLimited() || tokens >= 1
        ? Duration.ZERO
        : Duration.ofNanos(100_000 + (long) ((1 - tokens) / getRate() * 1e9));
  }

  void takeToken() {
    tokens = Math.max(0, tokens - 1);
    sendRate++;
  }

  void recordThrottle() {
    if (scope.hasElapsed(decreaseNanos, EPISODE)) {
      refillTokens();
      double currentRate = isLimited() ? Math.min(getRate(), sendRate) : sendRate;
      decreasedRate = Math.max(MIN_RATE, DECREASE_FACTOR * currentRate);
      decreaseNanos = scope.readNanos();
    }
  }

  private double getRate() {
    double progress = (scope.readNanos() - decreaseNanos) / 1e9 / DOUBLING_SECONDS;
    return decreasedRate * StrictMath.pow(2, progress * (1 + progress) / 2);
  }

  private void refillTokens() {
    long nowNanos = scope.readNanos();
    double seconds = Math.max(0, nowNanos - refillNanos) / 1e9;
    refillNanos = nowNanos;
    sendRate *= StrictMath.exp(-seconds);
    tokens =
        isLimited()
            ? Math.min(tokens + seconds * getRate(), MIN_BURST + BURST_SECONDS * getRate())
            : MIN_BURST;
  }
}
