package io.cellfleet.core.storage.bucket;

import io.cellfleet.core.base.async.Counters;
import io.cellfleet.core.base.async.DecayingRate;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.time.ClockReading;
import io.cellfleet.core.base.time.StoreClock;
import io.cellfleet.core.spi.ObjectStore;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResult;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends store requests through the node's schedulers, with timeouts and backoff. */
public final class RequestSender {
  private static final Logger logger = LoggerFactory.getLogger(RequestSender.class);

  private static final Duration BASE_TIMEOUT = Duration.ofSeconds(1);
  private static final int MAX_TIMEOUT_DOUBLINGS = 4;

  /** A store may send nothing for a minute while a listing crosses delete markers. */
  private static final int MAX_SWEEP_TIMEOUT_DOUBLINGS = 8;

  private static final long MIN_BYTES_PER_MILLISECOND = 4_000;
  private static final Duration MIN_BACKOFF = Duration.ofMillis(10);
  private static final int MAX_BACKOFF_DOUBLINGS = 6;
  private static final Duration LEASE_RETRY_INTERVAL = Duration.ofMillis(50);
  private static final Duration WARNING_INTERVAL = Duration.ofSeconds(5);
  private static final int FAILURES_BEFORE_WARNING = 3;
  private static final int THROTTLES_BEFORE_WARNING = 12;

  record Operation(
      StoreRequest request, long bytes, Priority priority, Predicate<StoreResult> retryable) {}

  private final TaskScope scope;
  private final ObjectStore store;
  private final StoreClock clock;
  private final Counters counters;
  private final RequestScheduler reads;
  private final RequestScheduler writes;
  private final ThrottleClassifier throttles;
  private final UnsettledCreates unsettledCreates;
  private final ExistingKeys existingKeys = new ExistingKeys();
  private final DecayingRate putRate = new DecayingRate(Duration.ofSeconds(1));

  private long lastWarningNanos;

  RequestSender(TaskScope scope, ObjectStore store, StoreClock clock, Counters counters) {
    this.scope = scope;
    this.store = store;
    this.clock = clock;
    this.counters = counters;
    this.reads = new RequestScheduler(scope);
    this.writes = new RequestScheduler(scope);
    this.throttles = new ThrottleClassifier(scope);
    this.unsettledCreates = new UnsettledCreates(scope, clock);
  }

  boolean hasUnsettledCreate(String key) {
    return unsettledCreates.containsKey(key);
  }

  /** Returns a key other than {@code excludedKey} that was recently read or written. */
  Optional<String> findOtherExistingKey(String excludedKey) {
    return existingKeys.findOtherKey(excludedKey);
  }

  boolean isWriteThrottled() {
    return writes.isThrottled();
  }

  /** Returns how many PUTs per second have recently succeeded. */
  double getPutRate() {
    return putRate.getRate(scope.readNanos());
  }

  boolean isReadThrottled() {
    return reads.isThrottled();
  }

  boolean isCongested() {
    return writes.isCongested() || reads.isCongested();
  }

  /** Makes one attempt of a write that is built only when the rate limit admits it. */
  public CompletableFuture<StoreResult> attemptWrite(
      Supplier<StoreRequest> request, long expectedBytes, int failureCount, Priority priority) {
    return writes.submit(
        priority,
        expectedBytes,
        () -> sendAttempt(request.get(), expectedBytes, priority, failureCount));
  }

  /** Makes one attempt of a read. */
  public CompletableFuture<StoreResult> attemptRead(
      StoreRequest.GetRange request, int failureCount, Priority priority) {
    return reads.submit(
        priority,
        request.length(),
        () -> sendAttempt(request, request.length(), priority, failureCount));
  }

  /** Returns the operation and its key, for a message. */
  public static String describeRequest(StoreRequest request) {
    return switch (request) {
      case StoreRequest.Get get -> "GET of key=" + get.key();
      case StoreRequest.GetRange range -> "GET of key=" + range.key();
      case StoreRequest.Create create -> "PUT of key=" + create.key();
      case StoreRequest.Replace replace -> "PUT of key=" + replace.key();
      case StoreRequest.ListKeys list -> "listing of prefix=" + list.prefix();
      case StoreRequest.Delete(List<String> keys) ->
          "deletion of %d keys from key=%s".formatted(keys.size(), keys.getFirst());
    };
  }

  public CompletableFuture<StoreResult> sendUntilDefinite(StoreRequest request, Priority priority) {
    return sendWithRetries(request, priority, RequestSender::isIndefinite);
  }

  static boolean isIndefinite(StoreResult result) {
    return isTransient(result) || result instanceof StoreResult.Refused;
  }

  static boolean isTransient(StoreResult result) {
    return result instanceof StoreResult.Throttled || result instanceof StoreResult.Indeterminate;
  }

  CompletableFuture<StoreResult> sendWithRetries(
      StoreRequest request, Priority priority, Predicate<StoreResult> retryable) {
    return sendWithRetries(new Operation(request, estimateBytes(request), priority, retryable));
  }

  CompletableFuture<StoreResult> sendWithRetries(Operation operation) {
    var outcome = new CompletableFuture<StoreResult>();
    boolean mayHedge =
        operation.request() instanceof StoreRequest.ListKeys
            && operation.priority() != Priority.SWEEP;
    continueAttempts(operation, 0, mayHedge, outcome);
    return outcome;
  }

  Duration computeBackoff(int earlierFailureCount) {
    return scope.addJitter(
        MIN_BACKOFF.multipliedBy(1L << Math.min(earlierFailureCount, MAX_BACKOFF_DOUBLINGS)));
  }

  private void continueAttempts(
      Operation operation,
      int failureCount,
      boolean mayHedge,
      CompletableFuture<StoreResult> outcome) {
    if (outcome.isDone()) {
      return;
    }
    StoreRequest request = operation.request();
    Priority priority = operation.priority();
    long startNanos = scope.readNanos();
    scope.spawn(
        getScheduler(request)
            .submit(
                priority,
                operation.bytes(),
                () -> sendAttempt(request, operation.bytes(), priority, failureCount))
            .thenAccept(result -> {
              boolean startsHedge =
                  mayHedge && failureCount > 0 && scope.hasElapsed(startNanos, BASE_TIMEOUT);
              Runnable retry =
                  () ->
                      continueAttempts(
                          operation, failureCount + 1, mayHedge && !startsHedge, outcome);
              if (!operation.retryable().test(result)) {
                outcome.complete(result);
              } else if (priority == Priority.LEASE) {
                scope.scheduleAfter(startNanos, LEASE_RETRY_INTERVAL, retry);
              } else {
                scope.schedule(computeBackoff(failureCount), retry);
                if (startsHedge) {
                  hedgeListing(operation, outcome);
                }
              }
            }));
  }

  /**
   * Adds attempts with the timeout of a sweep to a listing that keeps timing out. The ordinary
   * attempts continue, because after an outage a long timeout alone would delay the result.
   */
  private void hedgeListing(Operation operation, CompletableFuture<StoreResult> outcome) {
    continueAttempts(
        new Operation(operation.request(), 0, Priority.SWEEP, operation.retryable()),
        MAX_SWEEP_TIMEOUT_DOUBLINGS,
        /* mayHedge= */ false,
        outcome);
  }

  private CompletableFuture<StoreResult> sendAttempt(
      StoreRequest request, long bytes, Priority priority, int failureCount) {
    counters.increment(isRead(request) ? Counters.Event.STORE_READS : Counters.Event.STORE_WRITES);
    ObjectStore.Pool pool =
        priority == Priority.LEASE ? ObjectStore.Pool.LEASE : ObjectStore.Pool.GENERAL;
    Duration timeout = computeTimeout(request, bytes, priority, failureCount);
    ClockReading requestReading = clock.readLocalClocks();
    if (request instanceof StoreRequest.Create create) {
      unsettledCreates.startAttempt(create.key());
    }
    return scope
        .bind(() -> store.send(request, pool, timeout))
        .thenApply(response -> {
          clock.observeHeader(response.dateSeconds(), requestReading);
          if (request instanceof StoreRequest.Create create) {
            unsettledCreates.finishAttempt(create.key(), response.result());
          }
          existingKeys.recordResult(request, response.result());
          if (response.result() instanceof StoreResult.Stored) {
            putRate.addEvents(1, scope.readNanos());
          }
          switch (response.result()) {
            case StoreResult.Throttled _ -> recordThrottle(request, failureCount);
            case StoreResult.Indeterminate(String reason) ->
                recordFailure(request, reason, failureCount);
            case StoreResult.Refused(String reason) -> recordFailure(request, reason, failureCount);
            default ->
                counters.increment(
                    isRead(request)
                        ? Counters.Event.STORE_COMPLETED_READS
                        : Counters.Event.STORE_COMPLETED_WRITES);
          }
          return response.result();
        });
  }

  private void recordThrottle(StoreRequest request, int earlierFailureCount) {
    if (earlierFailureCount + 1 >= THROTTLES_BEFORE_WARNING) {
      logFailure(request, "the store throttles it");
    }
    counters.increment(Counters.Event.STORE_THROTTLES);
    if (throttles.recordThrottle(request)) {
      getScheduler(request).recordThrottle();
    }
  }

  private RequestScheduler getScheduler(StoreRequest request) {
    return isRead(request) ? reads : writes;
  }

  private void recordFailure(StoreRequest request, String reason, int earlierFailureCount) {
    counters.increment(Counters.Event.STORE_FAILURES);
    if (earlierFailureCount + 1 >= FAILURES_BEFORE_WARNING) {
      logFailure(request, reason);
    }
  }

  private void logFailure(StoreRequest request, String reason) {
    if (scope.hasElapsed(lastWarningNanos, WARNING_INTERVAL)) {
      lastWarningNanos = scope.readNanos();
      logger.warn(
          "Retrying a store request that failed repeatedly, the {}: {}",
          describeRequest(request),
          reason);
    }
  }

  private static boolean isRead(StoreRequest request) {
    return request instanceof StoreRequest.Get || request instanceof StoreRequest.GetRange;
  }

  /** Returns the time for which an attempt may make no progress. */
  private static Duration computeTimeout(
      StoreRequest request, long bytes, Priority priority, int failureCount) {
    if (priority == Priority.LEASE) {
      return BASE_TIMEOUT.multipliedBy(Math.min(failureCount + 1, 2));
    }
    // The buffers of sockets and gateways hide progress, above all that of an upload, which can
    // fit into them whole. The allowance for those bytes doubles with each failure.
    long bufferedBytes = Math.max(isRead(request) && failureCount == 0 ? 0 : bytes, 1 << 20);
    int maxDoublings =
        priority == Priority.SWEEP ? MAX_SWEEP_TIMEOUT_DOUBLINGS : MAX_TIMEOUT_DOUBLINGS;
    long allowedBytes = bufferedBytes << Math.min(failureCount, maxDoublings);
    return BASE_TIMEOUT.plusMillis(allowedBytes / MIN_BYTES_PER_MILLISECOND);
  }

  private static long estimateBytes(StoreRequest request) {
    return switch (request) {
      case StoreRequest.Create create -> create.body().size();
      case StoreRequest.Replace replace -> replace.body().size();
      case StoreRequest.GetRange range -> range.length();
      case StoreRequest.Get _, StoreRequest.ListKeys _, StoreRequest.Delete _ -> 0;
    };
  }
}
