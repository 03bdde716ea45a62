package io.cellfleet.executor;

import io.cellfleet.core.spi.memory.MemoryPool;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Holds the invocations that the {@link ResultBudget} has refused, until it has room for them.
 *
 * <p>An invocation runs again from its start, because one that waited on its worker would keep its
 * bytes, and several of those could deadlock. It starts with twice the bytes at which it was
 * refused, which bounds the work of its abandoned runs.
 *
 * <p>Owned by the event loop.
 */
final class BudgetQueue {
  private final ResultBudget budget;
  private final long timeoutNanos;
  private final List<Invocation> waiting = new ArrayList<>();

  /** {@code timeout} counts from an invocation's first refusal. */
  BudgetQueue(ResultBudget budget, Duration timeout) {
    this.budget = budget;
    this.timeoutNanos = timeout.toNanos();
  }

  int getSize() {
    return waiting.size();
  }

  void addInvocation(Invocation refused, long nowNanos) {
    refused.recordRefusal(nowNanos);
    waiting.add(refused);
  }

  /** Removes the invocations that now fit, and returns their retries with the bytes reserved. */
  List<Invocation> takeRetries() {
    List<Invocation> retries = new ArrayList<>();
    waiting.removeIf(refused -> {
      MemoryPool.Reservation reservation =
          budget.tryReserve(2 * refused.getMeter().getRequestedBytes());
      return reservation != null && retries.add(refused.createRetry(reservation));
    });
    return retries;
  }

  List<Invocation> takeExpired(long nowNanos) {
    List<Invocation> expired = new ArrayList<>();
    waiting.removeIf(refused ->
        nowNanos - refused.getFirstRefusalNanos() >= timeoutNanos && expired.add(refused));
    return expired;
  }

  List<Invocation> takeAll() {
    List<Invocation> all = List.copyOf(waiting);
    waiting.clear();
    return all;
  }
}
