package io.cellfleet.core.cluster.health;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.spi.ObjectStore;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResponse;
import io.cellfleet.core.spi.StoreResult;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Notices that the store has stopped answering this node. A node makes few requests, so one that is
 * overdue is followed by probes, which tell a slow request from a lost connection to the store.
 */
public final class StoreMonitor implements ObjectStore {
  /** Above the latency of a normal request. */
  private static final Duration OVERDUE_AGE = Duration.ofMillis(175);

  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);

  /**
   * Probing stops after this time. Peers have finished any failure vote by then, so further probes
   * would only add load to a failing store.
   */
  private static final Duration MAX_PROBING_DURATION = Duration.ofSeconds(1);

  /** A node makes about ten requests in this time, of which a partial outage fails some. */
  private static final Duration FAILURE_MEMORY = Duration.ofSeconds(5);

  private final TaskScope scope;
  private final ObjectStore store;
  private final StoreRequest probe;
  private int inFlightCount;
  private long waitStartNanos;
  private long failureNanos;
  private boolean waiting;
  private boolean checkScheduled;

  /** Creates a monitor that probes {@code store} by reading {@code probeKey}. */
  public StoreMonitor(TaskScope scope, ObjectStore store, String probeKey) {
    this.scope = scope;
    this.store = store;
    this.probe = new StoreRequest.Get(probeKey);
  }

  @Override
  public CompletableFuture<StoreResponse> send(StoreRequest request, Pool pool, Duration timeout) {
    inFlightCount++;
    if (!waiting) {
      waiting = true;
      waitStartNanos = scope.readNanos();
      scheduleCheck(OVERDUE_AGE);
    }
    return store
        .send(request, pool, timeout)
        .thenApply(response -> {
          inFlightCount--;
          if (isAnswer(response)) {
            waiting = inFlightCount > 0;
            waitStartNanos = scope.readNanos();
          } else {
            failureNanos = scope.readNanos();
          }
          return response;
        });
  }

  /** Returns whether a request is overdue, and the probes that follow it are still unanswered. */
  boolean isSilent() {
    return waiting
        && scope.hasElapsed(waitStartNanos, OVERDUE_AGE)
        && !scope.hasElapsed(waitStartNanos, MAX_PROBING_DURATION);
  }

  /** Returns whether a recent request of this node has failed or timed out. */
  boolean hasRecentFailure() {
    return !scope.hasElapsed(failureNanos, FAILURE_MEMORY);
  }

  /** Returns whether the store answers one request before it is overdue. */
  CompletableFuture<Boolean> probeStore() {
    return scope.limitWait(
        scope
            .bind(() -> send(probe, Pool.GENERAL, PROBE_TIMEOUT))
            .thenApply(StoreMonitor::isAnswer),
        OVERDUE_AGE,
        false);
  }

  private void scheduleCheck(Duration delay) {
    if (checkScheduled) {
      return;
    }
    checkScheduled = true;
    scope.schedule(
        delay,
        () -> {
          checkScheduled = false;
          if (isSilent()) {
            scope.spawn(probeStore());
          }
          if (waiting) {
            scheduleCheck(PeerObserver.HEARTBEAT_INTERVAL);
          }
        });
  }

  private static boolean isAnswer(StoreResponse response) {
    return !(response.result() instanceof StoreResult.Indeterminate
        || response.result() instanceof StoreResult.Refused);
  }
}
