package io.cellfleet.client;

import io.cellfleet.client.Outcome.Failure;
import io.cellfleet.client.Outcome.FailureKind;
import io.cellfleet.client.Outcome.Response;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The attempts of one request: a retry follows a failed attempt, and a hedge joins a slow one.
 *
 * <p>Invariant: a command completes with attempts in flight only on an answer that the fleet has
 * recorded under its idempotency key, so none of them takes effect later. Owned by the event loop
 * of {@code pools}.
 */
final class Call {
  // Retry-After has a resolution of one second, several times the duration of a handoff. The
  // backoff therefore starts lower. It ends higher, so that a backlog does not multiply the load.
  private static final long INITIAL_BACKOFF_MS = 50;
  private static final long MAX_BACKOFF_MS = 10_000;

  /** The first hedge may reach the same node, through a load balancer or under another name. */
  static final int MAX_CONCURRENT_ATTEMPTS = 3;

  private static final Failure ABANDONED =
      new Failure(FailureKind.ABANDONED, "another attempt was answered first");

  private static final Failure EXPIRED =
      new Failure(
          FailureKind.NOT_SENT, "the call's timeout passed before the attempt had a connection");

  private record PendingAttempt(int index, @Nullable InetSocketAddress endpoint, long startNanos) {}

  final CompletableFuture<Outcome> result = new CompletableFuture<>();

  private final ClientOptions options;
  private final HedgeBudget hedgeBudget;
  private final @Nullable RetryBudget retryBudget;
  private final ConnectionPools pools;
  private final CellRequest request;
  private final EndpointSelector selector;
  private final Consumer<Attempt> listener;
  private final CallDeadline deadline;
  private final List<PendingAttempt> pendingAttempts = new ArrayList<>(1);
  private final List<InetSocketAddress> stoppingEndpoints = new ArrayList<>(0);
  private @Nullable Future<?> timer;

  /** An outcome that rules out further attempts, but does not decide those in flight. */
  private @Nullable Outcome permanentFailure;

  private long backoffMs = INITIAL_BACKOFF_MS;
  private int attemptCount;
  private boolean isBudgetedRetry;
  private boolean followsOverloadRefusal;

  /**
   * Whether the call has waited for a connection in vain. It then does not queue again, because a
   * backlog of such calls would delay every new one until that backlog is gone.
   */
  private boolean needsFreeConnection;

  Call(
      ClientOptions options,
      HedgeBudget hedgeBudget,
      @Nullable RetryBudget retryBudget,
      ConnectionPools pools,
      CellRequest request,
      CallDeadline deadline,
      EndpointSelector selector,
      Consumer<Attempt> listener) {
    this.options = options;
    this.hedgeBudget = hedgeBudget;
    this.retryBudget = retryBudget;
    this.pools = pools;
    this.request = request;
    this.deadline = deadline;
    this.selector = selector;
    this.listener = listener;
  }

  /** May be called on any thread. */
  void submitRequest() {
    hedgeBudget.recordRequest();
    if (retryBudget != null) {
      retryBudget.recordRequest();
    }
    runOnEventLoop(this::prepareAttempt);
  }

  private void prepareAttempt() {
    CompletableFuture<Optional<Outcome>> preparation = selector.prepareAttempt(request);
    if (preparation.isDone()) {
      handlePreparation(preparation.join());
    } else {
      var unused =
          preparation.whenComplete(
              (failure, error) -> runOnEventLoop(() -> handlePreparation(preparation.join())));
    }
  }

  private void handlePreparation(Optional<Outcome> failure) {
    if (failure.isEmpty()) {
      startAttempt();
      return;
    }

    handleFailedAttempt(Attempt.createUnsent(null, failure.get()));
  }

  private void startAttempt() {
    int index = attemptCount++;
    InetSocketAddress endpoint = selector.selectEndpoint(index);
    var pending = new PendingAttempt(index, endpoint, System.nanoTime());
    pendingAttempts.add(pending);
    scheduleHedge();
    if (endpoint == null) {
      var failure = new Failure(FailureKind.NOT_SENT, "no endpoint is available");
      handleAttempt(pending, Attempt.createUnsent(null, failure));
      return;
    }
    if (needsFreeConnection && pools.isSaturated(endpoint)) {
      handleAttempt(pending, Attempt.createUnsent(endpoint, ConnectionPools.NO_FREE_CONNECTION));
      return;
    }
    boolean isDiscovered = selector.isEndpointDiscovered();
    pools.sendAttempt(
        new Transmission(
            endpoint, isDiscovered, request, createHeaders(), () -> findWithdrawalReason(index)),
        attempt -> runGuarded(() -> handleAttempt(pending, verifyOrigin(attempt, isDiscovered))));
  }

  private Map<String, String> createHeaders() {
    OptionalLong dateSeconds = selector.estimateDateSeconds();
    boolean hasDeadline = request.idempotencyKey != null && dateSeconds.isPresent();
    if (!hasDeadline && !followsOverloadRefusal) {
      return selector.getHeaders();
    }
    var headers = new HashMap<>(selector.getHeaders());
    if (hasDeadline) {
      headers.put(
          "Cell-Deadline",
          Long.toString(deadline.computeDeadlineDateSeconds(dateSeconds.getAsLong())));
    }
    if (followsOverloadRefusal) {
      headers.put(ConnectionPools.RETRY_HEADER, "true");
    }
    return headers;
  }

  /** An attempt may have waited for its connection, and this process may have been paused. */
  private Optional<Failure> findWithdrawalReason(int attemptIndex) {
    if (result.isDone()) {
      return Optional.of(ABANDONED);
    }
    return deadline.permitsWrite(attemptIndex) ? Optional.empty() : Optional.of(EXPIRED);
  }

  /**
   * A proxy's own page can have status 200, and says nothing about the request's outcome. Nor does
   * any response of an unrelated server that has taken a node's address.
   */
  private Attempt verifyOrigin(Attempt attempt, boolean isDiscovered) {
    if (attempt.outcome() instanceof Response response
        && (response.status() == 200
            ? response.version() < 0
            : isDiscovered && !response.isFromNode())
        && request.isMethodCall()) {
      return attempt.discardResponse(response);
    }
    return attempt;
  }

  private void scheduleHedge() {
    replaceTimer(options.hedgeDelay().multipliedBy(attemptCount), this::hedgeRequest);
  }

  private void hedgeRequest() {
    // An endpoint that answers on all of its connections has not failed, and a hedge adds load.
    boolean waitsForBusyEndpoint = false;
    for (PendingAttempt pending : pendingAttempts) {
      if (pending.endpoint() != null) {
        selector.recordSlowAttempt(pending.endpoint(), pending.startNanos());
        waitsForBusyEndpoint |= pools.isBusy(pending.endpoint(), options.hedgeDelay());
      }
    }
    boolean isHedgingEnabled = options.hedgeDelay().compareTo(options.attemptTimeout()) < 0;
    if (!isHedgingEnabled || permanentFailure != null || !canStartAttempt()) {
      return;
    }
    if (pendingAttempts.size() < MAX_CONCURRENT_ATTEMPTS
        && !waitsForBusyEndpoint
        && selector.permitsHedging()
        && hedgeBudget.tryAcquireHedge(request.body.length)) {
      startAttempt();
    } else {
      scheduleHedge();
    }
  }

  private void handleAttempt(PendingAttempt pending, Attempt attempt) {
    selector.recordAttempt(attempt);
    if (!pendingAttempts.remove(pending)) {
      return;
    }
    if (decidesAllAttempts(attempt.outcome())) {
      for (PendingAttempt other : pendingAttempts) {
        listener.accept(
            new Attempt(other.endpoint(), other.startNanos(), attempt.endNanos(), ABANDONED));
      }
      pendingAttempts.clear();
      listener.accept(attempt);
      completeCall(attempt.outcome());
      return;
    }
    if (!rerouteFromStoppingNode(pending, attempt.outcome())) {
      handleFailedAttempt(attempt);
    }
  }

  /** Starts the same attempt again, once for each endpoint. It was not sent, so it is no retry. */
  private boolean rerouteFromStoppingNode(PendingAttempt pending, Outcome outcome) {
    InetSocketAddress endpoint = pending.endpoint();
    if (!outcome.equals(AttemptSender.CLOSED_AFTER_PING)
        || pending.index() != attemptCount - 1
        || permanentFailure != null
        || endpoint == null
        || stoppingEndpoints.contains(endpoint)) {
      return false;
    }
    stoppingEndpoints.add(endpoint);
    attemptCount--;
    startAttempt();
    return true;
  }

  private void handleFailedAttempt(Attempt attempt) {
    listener.accept(attempt);
    deadline.recordFailure(attempt.outcome(), !pendingAttempts.isEmpty());
    if (options.retryTimeout().isZero() || !selector.shouldRetry(attempt)) {
      permanentFailure = attempt.outcome();
    }
    if (!pendingAttempts.isEmpty()) {
      return;
    }
    if (permanentFailure != null) {
      completeCall(permanentFailure);
    } else {
      scheduleRetry(attempt.outcome());
    }
  }

  private boolean decidesAllAttempts(Outcome outcome) {
    return outcome instanceof Response response
        && (request.idempotencyKey == null
            ? !response.isRetryable()
            : response.status() == 200 || response.outcomeRecorded());
  }

  private void scheduleRetry(Outcome lastOutcome) {
    long delayMs =
        Math.min(
            ThreadLocalRandom.current().nextLong(backoffMs / 2, backoffMs),
            deadline.computeRemainingMs());
    backoffMs = Math.min(backoffMs * 3 / 2, MAX_BACKOFF_MS);
    replaceTimer(Duration.ofMillis(delayMs), () -> retryRequest(lastOutcome));
  }

  /** Checks the timeout after the backoff, because this process may have been paused in it. */
  private void retryRequest(Outcome lastOutcome) {
    if (!canStartAttempt()) {
      completeCall(lastOutcome);
      return;
    }
    needsFreeConnection = lastOutcome.equals(ConnectionPools.NO_FREE_CONNECTION);
    followsOverloadRefusal =
        needsFreeConnection
            || (lastOutcome instanceof Response response && response.status() == 429);
    isBudgetedRetry = retryBudget != null && indicatesOverload(lastOutcome);
    if (retryBudget != null && isBudgetedRetry && !retryBudget.tryAcquireRetry()) {
      scheduleRetry(lastOutcome);
    } else {
      prepareAttempt();
    }
  }

  /** Excludes 503 and connection failures, which a failover causes for many calls at once. */
  private static boolean indicatesOverload(Outcome outcome) {
    return outcome instanceof Response response
        ? response.status() == 429 || response.status() == 504
        : ((Failure) outcome).kind() == FailureKind.TIMED_OUT;
  }

  private boolean canStartAttempt() {
    return deadline.computeRemainingMs() > 0 && !result.isDone();
  }

  private void completeCall(Outcome outcome) {
    cancelTimer();
    if (retryBudget != null && isBudgetedRetry && !outcome.isRetryable()) {
      retryBudget.recordAnsweredRetry();
    }
    result.complete(outcome);
  }

  private void replaceTimer(Duration delay, Runnable action) {
    cancelTimer();
    timer =
        pools.eventLoop.schedule(() -> runGuarded(action), delay.toNanos(), TimeUnit.NANOSECONDS);
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel(false);
    }
  }

  private void runOnEventLoop(Runnable action) {
    runGuarded(() -> pools.eventLoop.execute(() -> runGuarded(action)));
  }

  private void runGuarded(Runnable action) {
    try {
      action.run();
    } catch (RuntimeException e) {
      result.completeExceptionally(e);
    }
  }
}
