package io.cellfleet.core.base.async;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * A number that only grows, and the futures that wait for it, which complete in ascending order.
 */
public final class Watermark {
  private final NavigableMap<Long, CompletableFuture<Void>> waiters = new TreeMap<>();
  private long value;

  public long getValue() {
    return value;
  }

  /** Completes once the watermark is at least {@code expectedValue}. */
  public CompletableFuture<Void> awaitValue(long expectedValue) {
    return expectedValue <= value
        ? completedFuture(null)
        : waiters.computeIfAbsent(expectedValue, _ -> new CompletableFuture<>());
  }

  public void advanceTo(long newValue) {
    // Advance value one waiter at a time, so that getValue() in a callback never returns a value
    // whose waiters have not been completed.
    while (!waiters.isEmpty() && waiters.firstKey() <= newValue) {
      Map.Entry<Long, CompletableFuture<Void>> waiter = waiters.pollFirstEntry();
      value = waiter.getKey();
      waiter.getValue().complete(null);
    }
    value = Math.max(value, newValue);
  }
}
