package io.cellfleet.core.storage.bucket;

import io.cellfleet.core.base.async.DecayingRate;
import io.cellfleet.core.base.async.TaskScope;
import java.time.Duration;

/**
 * A token bucket that discovers this node's share of the store's request rate.
 *
 * <p>There is no limit until the store throttles. Each throttling episode cuts the rate by the
 * share of requests that were throttled. A log's writer, which sends many, thus yields little, and
 * a node that sends few yields much. The rate then grows slowly at first, since the limit is near,
 * and ever faster while no further episode occurs.
 */
final class AdaptiveRateLimit {
  private static final double MIN_DECREASE_FACTOR = 0.5;
  private static final double MAX_DECREASE_FACTOR = 0.97;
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

  private final DecayingRate sendRate = new DecayingRate(Duration.ofSeconds(1));
  private final DecayingRate episodeSendRate = new DecayingRate(EPISODE);
  private final DecayingRate episodeThrottleRate = new DecayingRate(EPISODE);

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
    sendRate.addEvents(1, refillNanos);
    episodeSendRate.addEvents(1, refillNanos);
  }

  void recordThrottle() {
    long nowNanos = scope.readNanos();
    episodeThrottleRate.addEvents(1, nowNanos);
    if (scope.hasElapsed(decreaseNanos, EPISODE)) {
      refillTokens();
      double currentRate =
          Math.min(isLimited() ? getRate() : Double.MAX_VALUE, sendRate.getRate(nowNanos));
      double throttledShare =
          episodeThrottleRate.getRate(nowNanos) / (1 + episodeSendRate.getRate(nowNanos));
      double factor = Math.max(MIN_DECREASE_FACTOR, MAX_DECREASE_FACTOR - throttledShare);
      decreasedRate = Math.max(MIN_RATE, factor * currentRate);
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

    tokens =
        isLimited()
            ? Math.min(tokens + seconds * getRate(), MIN_BURST + BURST_SECONDS * getRate())
            : MIN_BURST;
  }
}
