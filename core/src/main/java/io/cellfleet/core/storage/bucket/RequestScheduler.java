package io.cellfleet.core.storage.bucket;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.spi.StoreResult;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when each of a node's reads, or each of its writes, goes to the store.
 *
 * <p>Requests start in priority order under an {@link AdaptiveRateLimit} and a {@link
 * CongestionWindow}. Every fourth token goes to the request that has waited longest, so no class
 * starves. The queues are bounded because each caller bounds its concurrent operations.
 */
final class RequestScheduler {
  private static final int FAIRNESS_PERIOD = 4;

  private record Waiter(long arrivalNanos, long bytes, CompletableFuture<Void> admitted) {}

  private static final class RequestClass {
    final Priority priority;
    final Queue<Waiter> waiters = new ArrayDeque<>();
    int inFlightCount;

    RequestClass(Priority priority) {
      this.priority = priority;
    }
  }

  private final TaskScope scope;
  private final AdaptiveRateLimit rateLimit;
  private final CongestionWindow window;
  private final Map<Priority, RequestClass> classes = new EnumMap<>(Priority.class);
  private long tokenCount;
  private boolean timerScheduled;

  RequestScheduler(TaskScope scope) {
    this.scope = scope;
    this.window = new CongestionWindow(scope);
    this.rateLimit = new AdaptiveRateLimit(scope);
  }

  boolean isCongested() {
    return window.isCongested();
  }

  boolean isThrottled() {
    return rateLimit.isLimited();
  }

  /** Lowers the rate limit, because the store has throttled the bucket as a whole. */
  void recordThrottle() {
    rateLimit.recordThrottle();
  }

  CompletableFuture<StoreResult> submit(
      Priority priority, long bytes, Supplier<CompletableFuture<StoreResult>> attempt) {
    RequestClass requestClass = classes.computeIfAbsent(priority, RequestClass::new);
    var waiter = new Waiter(scope.readNanos(), bytes, new CompletableFuture<>());
    CompletableFuture<StoreResult> completion =
        waiter
            .admitted()
            .thenCompose(
                _ -> priority.hasPerKeyLatency() ? attempt.get() : runTransfer(bytes, attempt))
            .thenApply(result -> {
              requestClass.inFlightCount--;

              admitWaiters();
              return result;
            });
    requestClass.waiters.add(waiter);
    admitWaiters();
    return completion;
  }

  private CompletableFuture<StoreResult> runTransfer(
      long bytes, Supplier<CompletableFuture<StoreResult>> attempt) {
    long startNanos = scope.readNanos();
    window.startTransfer(bytes);
    return attempt.get().whenComplete((_, _) -> window.finishTransfer(bytes, startNanos));
  }

  private void admitWaiters() {
    for (RequestClass next = selectClass(false); next != null; next = selectClass(false)) {
      admitFirstWaiter(next);
    }
    for (RequestClass next = selectClass(true); next != null; next = selectClass(true)) {
      Duration delay = rateLimit.getDelay();
      if (!delay.isZero()) {
        scheduleAdmission(delay);
        return;
      }
      rateLimit.takeToken();
      tokenCount++;
      admitFirstWaiter(next);
    }
  }

  private static void admitFirstWaiter(RequestClass requestClass) {
    requestClass.inFlightCount++;
    requestClass.waiters.remove().admitted().complete(null);
  }

  private @Nullable RequestClass selectClass(boolean rateLimited) {
    boolean oldestFirst = tokenCount % FAIRNESS_PERIOD == 0;
    RequestClass selected = null;
    for (RequestClass candidate : classes.values()) {
      if (candidate.priority.rateLimited != rateLimited || !canStartNext(candidate)) {
        continue;
      }
      if (selected == null
          || (oldestFirst
              && candidate.waiters.element().arrivalNanos()
                  < selected.waiters.element().arrivalNanos())) {
        selected = candidate;
      }
    }
    return selected;
  }

  /** Each class may always have one request in flight, however large. */
  private boolean canStartNext(RequestClass requestClass) {
    Waiter next = requestClass.waiters.peek();
    return next != null
        && requestClass.inFlightCount < requestClass.priority.maxInFlight
        && (requestClass.inFlightCount == 0 || window.hasCapacityFor(next.bytes()));
  }

  private void scheduleAdmission(Duration delay) {
    if (!timerScheduled) {
      timerScheduled = true;
      scope.schedule(
          delay,
          () -> {
            timerScheduled = false;
            admitWaiters();
          });
    }
  }
}
