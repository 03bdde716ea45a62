package io.cellfleet.cli.inspection;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import io.cellfleet.cli.CommandException;
import io.cellfleet.core.spi.ObjectStore;
import io.cellfleet.core.spi.ObjectStore.Pool;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResponse;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.core.storage.bucket.RequestSender;
import io.cellfleet.server.s3.BucketLocation;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Fails a request with {@link CommandException} once its attempts have failed for too long: soon if
 * the store has never answered, which points to a wrong address. The late failure of a hedged
 * request's other attempt does not count. Confined to the event loop.
 */
final class RetryLimitingStore implements ObjectStore {
  private static final Duration FIRST_RESPONSE_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(30);

  /** In a process that is short of CPU time, the first attempt alone can exceed a timeout. */
  private static final int MIN_ATTEMPTS = 3;

  private static final class Attempts {
    final Stopwatch stopwatch;
    int failureCount;

    /** The store's {@code foundCount} at the latest failure. */
    long foundCount;

    Attempts(Ticker ticker) {
      stopwatch = Stopwatch.createStarted(ticker);
    }
  }

  private final Ticker ticker;
  private final ObjectStore delegate;
  private final BucketLocation location;
  private final Map<StoreRequest, Attempts> unresolvedRequests = new HashMap<>();
  private long foundCount;
  private Duration retryTimeout = FIRST_RESPONSE_TIMEOUT;

  RetryLimitingStore(ObjectStore delegate, BucketLocation location, Ticker ticker) {
    this.ticker = ticker;
    this.delegate = delegate;
    this.location = location;
  }

  static boolean isTransient(StoreResult result) {
    return result instanceof StoreResult.Throttled || result instanceof StoreResult.Indeterminate;
  }

  @Override
  public CompletableFuture<StoreResponse> send(StoreRequest request, Pool pool, Duration timeout) {
    Attempts attempts = unresolvedRequests.computeIfAbsent(request, _ -> new Attempts(ticker));
    return delegate
        .send(request, pool, timeout)
        .thenApply(response -> {
          if (!(response.result() instanceof StoreResult.Indeterminate)) {
            retryTimeout = RETRY_TIMEOUT;
          }
          if (response.result() instanceof StoreResult.Found) {
            foundCount++;
          } else if (request instanceof StoreRequest.GetRange
              && response.result() instanceof StoreResult.Indeterminate) {
            // While other reads succeed, the core itself ends this one and reports a damaged layer.
            if (attempts.foundCount != foundCount) {
              attempts.stopwatch.reset().start();
            }
            attempts.foundCount = foundCount;
          }
          if (!isTransient(response.result())) {
            unresolvedRequests.remove(request);
          } else if (attempts.equals(unresolvedRequests.get(request))
              && ++attempts.failureCount >= MIN_ATTEMPTS
              && attempts.stopwatch.elapsed().compareTo(retryTimeout) > 0) {
            throw new CommandException(
                "%s is unavailable after %d s of retries: %s (%s)"
                    .formatted(
                        location,
                        attempts.stopwatch.elapsed().toSeconds(),
                        response.result() instanceof StoreResult.Indeterminate(String reason)
                            ? reason
                            : "the store throttles every attempt",
                        RequestSender.describeRequest(request)));
          }
          return response;
        });
  }
}
