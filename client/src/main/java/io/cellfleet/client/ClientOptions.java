package io.cellfleet.client;

import io.netty.handler.ssl.SslContext;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a {@link CellClient}.
 *
 * @param apiToken the bearer token, or empty for none
 * @param maxConnectionsPerEndpoint also the limit of concurrent attempts on one endpoint
 * @param attemptTimeout should exceed the 10 s within which a running node answers
 * @param retryTimeout no retry is scheduled this long after the request was submitted
 * @param hedgeDelay how long a first attempt may be unanswered before a second one joins it
 * @param tlsContext null for plain HTTP
 */
public record ClientOptions(
    String apiToken,
    int threadCount,
    int maxConnectionsPerEndpoint,
    Duration attemptTimeout,
    Duration retryTimeout,
    Duration hedgeDelay,
    @Nullable SslContext tlsContext) {
  /** A retry after the fleet's 2-minute deduplication window could apply a command twice. */
  public static final Duration MAX_RETRY_TIMEOUT = Duration.ofSeconds(90);

  private static final Duration MAX_ATTEMPT_TIMEOUT = Duration.ofDays(365);

  /** About twice the 99th percentile of a write. */
  public static final Duration DEFAULT_HEDGE_DELAY = Duration.ofMillis(200);

  public ClientOptions {
    if (threadCount < 1 || maxConnectionsPerEndpoint < 1) {
      throw new IllegalArgumentException(
          "threadCount=%d and maxConnectionsPerEndpoint=%d must be positive"
              .formatted(threadCount, maxConnectionsPerEndpoint));
    }
    if (retryTimeout.compareTo(MAX_RETRY_TIMEOUT) > 0) {
      throw new IllegalArgumentException(
          "retryTimeout=%s exceeds %s, so a retry could outlive its idempotency key"
              .formatted(retryTimeout, MAX_RETRY_TIMEOUT));
    }
    if (attemptTimeout.compareTo(Duration.ZERO) <= 0 || retryTimeout.isNegative()) {
      throw new IllegalArgumentException(
          "attemptTimeout=%s must be positive and retryTimeout=%s must not be negative"
              .formatted(attemptTimeout, retryTimeout));
    }
    if (hedgeDelay.compareTo(Duration.ofMillis(1)) < 0
        || hedgeDelay.compareTo(MAX_RETRY_TIMEOUT) > 0) {
      throw new IllegalArgumentException(
          "hedgeDelay=%s must be from 1 ms to %s".formatted(hedgeDelay, MAX_RETRY_TIMEOUT));
    }
    if (!apiToken.chars().allMatch(c -> c >= ' ' && c <= '~')) {
      throw new IllegalArgumentException("apiToken must consist of printable ASCII characters");
    }
    // A duration that stands for no timeout would overflow in nanoseconds.
    if (attemptTimeout.compareTo(MAX_ATTEMPT_TIMEOUT) > 0) {
      attemptTimeout = MAX_ATTEMPT_TIMEOUT;
    }
  }

  /** Creates the settings for plain HTTP. */
  public ClientOptions(
      String apiToken,
      int threadCount,
      int maxConnectionsPerEndpoint,
      Duration attemptTimeout,
      Duration retryTimeout) {
    this(
        apiToken,
        threadCount,
        maxConnectionsPerEndpoint,
        attemptTimeout,
        retryTimeout,
        DEFAULT_HEDGE_DELAY,
        null);
  }
}
