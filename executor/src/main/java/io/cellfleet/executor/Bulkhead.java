package io.cellfleet.executor;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.cellfleet.core.base.tenant.FairQueue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the workers of one cell type. Thread-safe.
 *
 * <p>Invariant: the type occupies at most half of the pool, and each of its methods at most an
 * eighth. The bound applies when a call starts, because a thread that is stuck cannot be taken
 * back.
 *
 * <p>A method builds a value before it can reserve {@link ResultBudget} for it, so only the number
 * of workers bounds that memory. The methods that have recently built a large value therefore start
 * no call while they run for {@link #MAX_LARGE_VALUE_CELLS} cells, except that each may always run
 * for one. Cancelled calls do not count, so neither one slow cell nor stuck workers exclude the
 * other cells.
 */
final class Bulkhead {
  static final int MAX_WORKERS_PER_TYPE = WorkerPool.MAX_WORKER_COUNT / 2;
  static final int MAX_WORKERS_PER_METHOD = WorkerPool.MAX_WORKER_COUNT / 8;

  static final int MAX_LARGE_VALUE_CELLS = 2;

  /** Longer than a call waits for the budget, and than a refused client's backoff. */
  private static final Duration LARGE_VALUE_RETENTION = Duration.ofSeconds(10);

  private final Multiset<String> runningMethods = HashMultiset.create();
  private final Set<Invocation> runningInvocations = new HashSet<>();

  /** When each method last built a large value. */
  private final Map<String, Long> largeValueNanosByMethod = new HashMap<>();

  /** Has no empty queue. */
  private final Map<String, FairQueue<Invocation>> waitingByMethod = new LinkedHashMap<>();

  /** Counts {@code invocation} as running, or queues it and returns false. */
  synchronized boolean startOrQueue(Invocation invocation) {
    String method = invocation.getMethod().name();
    if (!hasCapacity(method)) {
      waitingByMethod
          .computeIfAbsent(method, _ -> new FairQueue<>(/* quantum= */ 1))
          .add(invocation.getTenantHash(), invocation);
      return false;
    }
    runningMethods.add(method);
    runningInvocations.add(invocation);
    return true;
  }

  /** Returns the queued invocation, if any, that takes over the worker of {@code finished}. */
  synchronized @Nullable Invocation finishInvocation(Invocation finished) {
    runningMethods.remove(finished.getMethod().name());
    runningInvocations.remove(finished);
    if (waitingByMethod.isEmpty()) {
      return null;
    }
    return waitingByMethod.keySet().stream()
        .filter(this::hasCapacity)
        .findFirst()
        .map(this::startQueuedInvocation)
        .orElse(null);
  }

  /** Limits the further calls of the method of {@code running}, which has built a large value. */
  synchronized void recordLargeValue(Invocation running) {
    largeValueNanosByMethod.put(running.getMethod().name(), System.nanoTime());
  }

  synchronized List<Invocation> removeCancelledInvocations() {
    List<Invocation> cancelled = new ArrayList<>();
    for (FairQueue<Invocation> waiting : waitingByMethod.values()) {
      waiting.removeIf(invocation -> invocation.isCancelled() && cancelled.add(invocation));
    }
    waitingByMethod.values().removeIf(FairQueue::isEmpty);
    return cancelled;
  }

  private Invocation startQueuedInvocation(String method) {
    // Removing and adding the queue serves the methods in rotation.
    FairQueue<Invocation> waiting = requireNonNull(waitingByMethod.remove(method));
    Invocation next = requireNonNull(waiting.poll());
    if (!waiting.isEmpty()) {
      waitingByMethod.put(method, waiting);
    }
    runningMethods.add(method);
    runningInvocations.add(next);
    return next;
  }

  private boolean hasCapacity(String method) {
    return runningMethods.size() < MAX_WORKERS_PER_TYPE
        && runningMethods.count(method) < MAX_WORKERS_PER_METHOD
        && !(largeValueNanosByMethod.containsKey(method) && exceedsLargeValueLimit(method));
  }

  private boolean exceedsLargeValueLimit(String method) {
    long cutoffNanos = System.nanoTime() - LARGE_VALUE_RETENTION.toNanos();
    largeValueNanosByMethod.values().removeIf(nanos -> nanos - cutoffNanos < 0);
    return largeValueNanosByMethod.containsKey(method)
        && runningMethods.contains(method)
        && runningInvocations.stream()
                .filter(running -> largeValueNanosByMethod.containsKey(running.getMethod().name()))
                .filter(running -> !running.isCancelled())
                .map(Invocation::getCell)
                .distinct()
                .count()
            >= MAX_LARGE_VALUE_CELLS;
  }
}
