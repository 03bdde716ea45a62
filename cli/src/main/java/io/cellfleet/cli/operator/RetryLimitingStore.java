package io.cellfleet.cli.operator;

import com.google.common.base.Stopwatch;
import io.cellfleet.cli.CommandException;
import io.cellfleet.core.spi.ObjectStore;
import io.cellfleet.core.spi.ObjectStore.Pool;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResponse;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.server.s3.BucketLocation;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Fails a request with {@link CommandException} once its attempts have failed for too long: soon if
 * the store has never answered, which points to a wrong address. Confined to the event loop.
 */
final class RetryLimitingStore implements ObjectStore {
  private static final Duration FIRST_RESPONSE_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(30);

  private final ObjectStore delegate;
  private final BucketLocation location;
  private final Map<StoreRequest, Stopwatch> unresolvedRequests = new HashMap<>();
  private Duration retryTimeout = FIRST_RESPONSE_TIMEOUT;

  RetryLimitingStore(ObjectStore delegate, BucketLocation location) {
    this.delegate = delegate;
    this.location = location;
  }

  static boolean isTransient(StoreResult result) {
    return result instanceof StoreResult.Throttled || result instanceof StoreResult.Indeterminate;
  }

  @Override
  public CompletableFuture<StoreResponse> send(StoreRequest request, Pool pool, Duration timeout) {
    Stopwatch stopwatch =
        unresolvedRequests.computeIfAbsent(request, _ -> Stopwatch.createStarted());
    return delegate
        .send(request, pool, timeout)
        .thenApply(response -> {
          if (!isTransient(response.result())) {
            unresolvedRequests.remove(request);
            retryTimeout = RETRY_TIMEOUT;
          } else if (stopwatch.elapsed().compareTo(retryTimeout) > 0) {
            throw new CommandException(
                "%s is unavailable after %d s of retries: %s"
                    .formatted(
                        location,
                        stopwatch.elapsed().toSeconds(),
                        response.result() instanceof StoreResult.Indeterminate(String reason)
                            ? reason
                            : "the store throttles every attempt"));
          }
          return response;
        });
  }
}
