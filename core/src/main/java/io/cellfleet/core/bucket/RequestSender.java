package io.cellfleet.core.bucket;

import io.cellfleet.core.async.Counters;
import io.cellfleet.core.async.TaskScope;
import io.cellfleet.core.spi.ObjectStore;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.core.time.ClockReading;
import io.cellfleet.core.time.StoreClock;
import java.time.Duration;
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

  boolean isWriteThrottled() {
    return writes.isThrottled();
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

  CompletableFuture<StoreResult> sendUntilDefinite(StoreRequest request, Priority priority) {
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
    continueAttempts(operation, 0, outcome);
    return outcome;
  }

  private void continueAttempts(
      Operation operation, int failureCount, CompletableFuture<StoreResult> outcome) {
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
              Runnable retry = () -> continueAttempts(operation, failureCount + 1, outcome);
              if (!operation.retryable().test(result)) {
                outcome.complete(result);
              } else if (priority == Priority.LEASE) {
                scope.scheduleAfter(startNanos, LEASE_RETRY_INTERVAL, retry);
              } else {
                scope.schedule(
                    scope.addJitter(
                        MIN_BACKOFF.multipliedBy(
                            1L << Math.min(failureCount, MAX_BACKOFF_DOUBLINGS))),
                    retry);
              }
            }));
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
          switch (response.result()) {
            case StoreResult.Throttled _ -> recordThrottle(request);
            case StoreResult.Indeterminate(String reason) -> recordFailure(reason, failureCount);
            case StoreResult.Refused(String reason) -> recordFailure(reason, failureCount);
            default ->
                counters.increment(
                    isRead(request)
                        ? Counters.Event.STORE_COMPLETED_READS
                        : Counters.Event.STORE_COMPLETED_WRITES);
          }
          return response.result();
        });
  }

  private void recordThrottle(StoreRequest request) {
    counters.increment(Counters.Event.STORE_THROTTLES);
    if (throttles.recordThrottle(request)) {
      getScheduler(request).recordThrottle();
    }
  }

  private RequestScheduler getScheduler(StoreRequest request) {
    return isRead(request) ? reads : writes;
  }

  private void recordFailure(String reason, int earlierFailureCount) {
    counters.increment(Counters.Event.STORE_FAILURES);
    if (earlierFailureCount >= 2 && scope.hasElapsed(lastWarningNanos, WARNING_INTERVAL)) {
      lastWarningNanos = scope.readNanos();
      logger.warn(
          "Retrying a store request that failed {} times: {}", earlierFailureCount + 1, reason);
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
