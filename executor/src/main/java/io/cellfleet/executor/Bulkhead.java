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
 * of workers bounds that memory. The methods that have recently built a large value therefore run
 * for {@link #MAX_LARGE_VALUE_CELLS} cells at a time, except that each may always run for one. A
 * slow call lets a further cell start, but only while the values of all running calls would fit
 * half of the budget. Cancelled calls do not count, so neither slow cells nor stuck workers exclude
 * the other cells.
 *
 * <p>Nothing predicts a method's first large value. Its concurrent calls therefore start only while
 * the heap's reserve is free, and so few at a time that their values fit that reserve.
 */
final class Bulkhead {
  static final int MAX_WORKERS_PER_TYPE = WorkerPool.MAX_WORKER_COUNT / 2;
  static final int MAX_WORKERS_PER_METHOD = WorkerPool.MAX_WORKER_COUNT / 8;

  static final int MAX_LARGE_VALUE_CELLS = 2;

  /** Longer than a call waits for the budget, and than a refused client's backoff. */
  private static final Duration LARGE_VALUE_RETENTION = Duration.ofSeconds(10);

  /** The largest value that a method has built recently, and when. */
  private record LargeValue(long bytes, long nanos) {}

  /**
   * The bounds on calls that may build large values.
   *
   * @param maxValueBytes bounds the large values that more than two cells may build at once
   * @param slowCallDuration the running time after which a call is slow
   * @param maxNewCallCount bounds the calls of a method that have run for less than {@code
   *     newCallDuration}, and whose values the heap's usage may not show yet
   */
  record Limits(
      long maxValueBytes,
      Duration slowCallDuration,
      int maxNewCallCount,
      Duration newCallDuration) {
    static Limits create(ResultBudget budget, ExecutionLimits limits) {
      return new Limits(
          budget.getLimitBytes() / 2,
          limits.queueTimeout().dividedBy(4),
          ProcessMemory.MAX_NEW_CALL_COUNT,
          Watchdog.TICK_INTERVAL.dividedBy(2));
    }
  }

  private final Limits limits;
  private final Multiset<String> runningMethods = HashMultiset.create();
  private final Map<Invocation, Long> startNanosByInvocation = new HashMap<>();
  private final Map<String, LargeValue> largeValuesByMethod = new HashMap<>();

  /** Has no empty queue. */
  private final Map<String, FairQueue<Invocation>> waitingByMethod = new LinkedHashMap<>();

  Bulkhead(Limits limits) {
    this.limits = limits;
  }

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
    startNanosByInvocation.put(invocation, System.nanoTime());
    return true;
  }

  /** Returns the queued invocation, if any, that takes over the worker of {@code finished}. */
  synchronized @Nullable Invocation finishInvocation(Invocation finished) {
    runningMethods.remove(finished.getMethod().name());
    startNanosByInvocation.remove(finished);
    return pollStartable();
  }

  /** Counts a queued invocation as running and returns it, or returns null if none may start. */
  synchronized @Nullable Invocation pollStartable() {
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
  synchronized void recordLargeValue(Invocation running, long valueBytes) {
    removeExpiredValues();
    largeValuesByMethod.merge(
        running.getMethod().name(),
        new LargeValue(Math.min(valueBytes, limits.maxValueBytes()), System.nanoTime()),
        (older, newer) ->
            newer.bytes() < older.bytes()
                    && newer.nanos() - older.nanos() < LARGE_VALUE_RETENTION.toNanos() / 2
                ? older
                : newer);
  }

  /** Returns whether the method of {@code running} occupies more workers than fast calls need. */
  synchronized boolean hasManyCalls(Invocation running) {
    return runningMethods.count(running.getMethod().name()) > MAX_LARGE_VALUE_CELLS;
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
    startNanosByInvocation.put(next, System.nanoTime());
    return next;
  }

  private boolean hasCapacity(String method) {
    return runningMethods.size() < MAX_WORKERS_PER_TYPE
        && runningMethods.count(method) < MAX_WORKERS_PER_METHOD
        && !exceedsNewCallLimit(method)
        && !(largeValuesByMethod.containsKey(method) && exceedsLargeValueLimit(method));
  }

  private boolean exceedsNewCallLimit(String method) {
    if (runningMethods.count(method) < limits.maxNewCallCount()) {
      return false;
    }
    long newStartNanos = System.nanoTime() - limits.newCallDuration().toNanos();
    return startNanosByInvocation.entrySet().stream()
            .filter(entry -> entry.getValue() - newStartNanos > 0)
            .filter(entry -> entry.getKey().getMethod().name().equals(method))
            .count()
        >= limits.maxNewCallCount();
  }

  private boolean exceedsLargeValueLimit(String method) {
    removeExpiredValues();
    LargeValue value = largeValuesByMethod.get(method);
    if (value == null || !runningMethods.contains(method)) {
      return false;
    }
    long slowStartNanos = System.nanoTime() - limits.slowCallDuration().toNanos();
    Set<Invocation.CellKey> cells = new HashSet<>();
    Set<Invocation.CellKey> promptCells = new HashSet<>();
    long totalBytes = value.bytes();
    for (Map.Entry<Invocation, Long> entry : startNanosByInvocation.entrySet()) {
      Invocation running = entry.getKey();
      LargeValue runningValue = largeValuesByMethod.get(running.getMethod().name());
      if (runningValue != null && !running.isCancelled()) {
        totalBytes += runningValue.bytes();
        cells.add(running.getCell());
        if (entry.getValue() - slowStartNanos > 0) {
          promptCells.add(running.getCell());
        }
      }
    }
    return (totalBytes <= limits.maxValueBytes() ? promptCells : cells).size()
        >= MAX_LARGE_VALUE_CELLS;
  }

  private void removeExpiredValues() {
    long cutoffNanos = System.nanoTime() - LARGE_VALUE_RETENTION.toNanos();
    largeValuesByMethod.values().removeIf(value -> value.nanos() - cutoffNanos < 0);
  }
}
