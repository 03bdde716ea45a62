package io.cellfleet.core.storage.bucket;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResult;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Reads ranges of layers, and gives up on one that the store cannot read. A store that verifies its
 * own checksums reports damage only by failing every GET.
 *
 * <p>Invariant: a read fails only after several of its attempts in a row have failed without
 * throttling, each followed by a successful read of another object. A total outage never fails it.
 * A partial one can, so the failure is {@link CorruptObjectException#isUnreadable}.
 *
 * <p>Only for layers, whose failure makes cells fail. Some callers act on a corrupt lease or
 * segment in ways that are unsafe if the object becomes readable again.
 */
final class RangeReader {
  /** These many failures are retried without reading another object. */
  private static final int UNCHECKED_FAILURE_COUNT = 3;

  private static final int MIN_CONFIRMED_FAILURES = 10;
  private static final Duration MIN_FAILURE_DURATION = Duration.ofSeconds(15);

  /**
   * Replaces {@code MIN_CONFIRMED_FAILURES} for a key in {@code unreadableKeys}, so that requests
   * for its cells get the error before their deadline, and for a read that blocks other work.
   */
  private static final int MIN_REPEATED_FAILURES = 3;

  private static final int MAX_UNREADABLE_KEYS = 1024;
  private static final int CONTROL_READ_BYTES = 64;

  private final TaskScope scope;
  private final RequestSender sender;
  private final SequencedSet<String> unreadableKeys = new LinkedHashSet<>();
  private final Set<Predicate<String>> blockingConditions = new LinkedHashSet<>();

  RangeReader(TaskScope scope, RequestSender sender) {
    this.scope = scope;
    this.sender = sender;
  }

  /** Returns a definite result, or fails with {@link CorruptObjectException}. */
  CompletableFuture<StoreResult> readRange(StoreRequest.GetRange request, Priority priority) {
    var read = new Read(request, priority);
    read.startAttempt();
    return read.outcome;
  }

  /** See {@link Bucket#limitRetries}. */
  <T> CompletableFuture<T> limitRetries(
      CompletableFuture<T> operation, Predicate<String> isBlocking) {
    blockingConditions.add(isBlocking);
    return operation.whenComplete((_, _) -> blockingConditions.remove(isBlocking));
  }

  private final class Read {
    final StoreRequest.GetRange request;
    final Priority priority;
    final CompletableFuture<StoreResult> outcome = new CompletableFuture<>();
    int failureCount;
    int confirmedCount;
    long firstConfirmedNanos;

    Read(StoreRequest.GetRange request, Priority priority) {
      this.request = request;
      this.priority = priority;
    }

    void startAttempt() {
      scope.spawn(
          sender.attemptRead(request, failureCount, priority).thenAccept(this::handleResult));
    }

    void handleResult(StoreResult result) {
      switch (result) {
        case StoreResult.Indeterminate(String reason) -> handleFailure(reason);
        case StoreResult.Refused(String reason) -> handleFailure(reason);
        case StoreResult.Throttled _ -> scheduleRetry();
        default -> outcome.complete(result);
      }
    }

    void handleFailure(String reason) {
      if (failureCount < UNCHECKED_FAILURE_COUNT) {
        scheduleRetry();
        return;
      }
      scope.spawn(
          readOtherObject()
              .thenAccept(isStoreReadable -> {
                if (confirmedCount == 0) {
                  firstConfirmedNanos = scope.readNanos();
                }
                confirmedCount = isStoreReadable ? confirmedCount + 1 : 0;
                if (isUnreadable()) {
                  failRead(reason);
                } else {
                  scheduleRetry();
                }
              }));
    }

    CompletableFuture<Boolean> readOtherObject() {
      Optional<String> otherKey = sender.findOtherExistingKey(request.key());
      return otherKey.isEmpty()
          ? completedFuture(false)
          : sender
              .attemptRead(
                  new StoreRequest.GetRange(otherKey.get(), 0, CONTROL_READ_BYTES), 0, priority)
              .thenApply(StoreResult.Found.class::isInstance);
    }

    boolean isUnreadable() {
      boolean failsSooner =
          unreadableKeys.contains(request.key())
              || blockingConditions.stream().anyMatch(condition -> condition.test(request.key()));
      return failsSooner
          ? confirmedCount >= MIN_REPEATED_FAILURES
          : confirmedCount >= MIN_CONFIRMED_FAILURES
              && scope.hasElapsed(firstConfirmedNanos, MIN_FAILURE_DURATION);
    }

    void failRead(String reason) {
      unreadableKeys.addLast(request.key());
      if (unreadableKeys.size() > MAX_UNREADABLE_KEYS) {
        unreadableKeys.removeFirst();
      }
      outcome.completeExceptionally(
          new CorruptObjectException(
              request.key(),
              "is unreadable, although other objects are readable: " + reason,
              /* isUnreadable= */ true));
    }

    void scheduleRetry() {
      scope.schedule(sender.computeBackoff(failureCount++), this::startAttempt);
    }
  }
}
