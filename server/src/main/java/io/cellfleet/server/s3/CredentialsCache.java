package io.cellfleet.server.s3;

import com.google.common.base.Throwables;
import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.utils.IoUtils;

/**
 * Makes credentials readable without blocking. Thread-safe.
 *
 * <p>The SDK's providers renew temporary credentials minutes before they expire, with a network
 * request on the calling thread. A background thread therefore makes all calls after the first.
 *
 * <p>A provider judges expiry by this host's clock, and may wait without a timeout. So it is
 * replaced when the store rejects its credentials, or when a call takes too long.
 */
final class CredentialsCache implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(CredentialsCache.class);

  private static final Duration MAX_TIMEOUT = Duration.ofMinutes(10);

  /** A call that never returns keeps its thread. */
  private static final Executor NEW_THREAD =
      Thread.ofPlatform().daemon().name("s3-credentials-call")::start;

  private final Supplier<AwsCredentialsProvider> providerFactory;
  private final Duration minTimeout;
  private final Thread refreshThread;
  private volatile AwsCredentials credentials;
  private volatile @Nullable AwsCredentials rejectedCredentials;

  // The constructor and then the refresh thread own these two.
  private AwsCredentialsProvider provider;
  private Duration timeout;

  /**
   * Blocks until a provider has returned the first credentials.
   *
   * @param minTimeout for a call of the provider; a slow call raises the next one's timeout
   */
  CredentialsCache(
      Supplier<AwsCredentialsProvider> providerFactory,
      Duration refreshInterval,
      Duration minTimeout) {
    this.providerFactory = providerFactory;
    this.minTimeout = minTimeout;
    provider = providerFactory.get();
    timeout = minTimeout;
    credentials = awaitFirstCredentials();
    refreshThread =
        Thread.ofPlatform()
            .daemon()
            .name("s3-credentials")
            .start(() -> refreshUntilInterrupted(refreshInterval));
  }

  AwsCredentials getCredentials() {
    return credentials;
  }

  /** Makes the next refresh use a new provider, unless {@code rejected} are already replaced. */
  void recordRejection(AwsCredentials rejected) {
    rejectedCredentials = rejected;
  }

  private AwsCredentials awaitFirstCredentials() {
    try {
      Optional<AwsCredentials> first = callProvider();
      while (first.isEmpty()) {
        first = callProvider();
      }
      return first.get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("Interrupted while resolving the AWS credentials", e);
    }
  }

  private void refreshUntilInterrupted(Duration interval) {
    while (true) {
      try {
        Thread.sleep(interval);
        if (credentials.equals(rejectedCredentials)) {
          rejectedCredentials = null;
          replaceProvider(CompletableFuture.completedFuture(null));
        }
        credentials = callProvider().orElse(credentials);
      } catch (InterruptedException e) {
        return;
      } catch (RuntimeException e) {
        logger.warn("Cannot refresh the AWS credentials; the previous ones stay in use", e);
      }
    }
  }

  /** Returns empty after a timeout. */
  private Optional<AwsCredentials> callProvider() throws InterruptedException {
    long startNanos = System.nanoTime();
    CompletableFuture<AwsCredentials> call =
        CompletableFuture.supplyAsync(provider::resolveCredentials, NEW_THREAD);
    try {
      return Optional.of(call.get(timeout.toNanos(), TimeUnit.NANOSECONDS));
    } catch (TimeoutException _) {
      logger.warn(
          "Cannot refresh the AWS credentials: no result within {} ms; trying a new provider",
          timeout.toMillis());
      replaceProvider(call);
      return Optional.empty();
    } catch (ExecutionException e) {
      if (e.getCause() != null) {
        Throwables.throwIfUnchecked(e.getCause());
      }
      throw new IllegalStateException("Cannot resolve the AWS credentials", e);
    } finally {
      Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
      timeout = Comparators.min(Comparators.max(minTimeout, elapsed.multipliedBy(2)), MAX_TIMEOUT);
    }
  }

  private void replaceProvider(CompletableFuture<?> lastCall) {
    AwsCredentialsProvider previous = provider;
    provider = providerFactory.get();
    var _ =
        lastCall.whenCompleteAsync(
            (_, _) -> IoUtils.closeIfCloseable(previous, logger), NEW_THREAD);
  }

  @Override
  public void close() {
    refreshThread.interrupt();
  }
}
