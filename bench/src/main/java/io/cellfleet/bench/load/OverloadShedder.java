package io.cellfleet.bench.load;

/**
 * Bounds the tasks in progress. The limit grows with each prompt answer, and shrinks at most once a
 * second when requests are refused or slow. Thread-safe.
 */
final class OverloadShedder {
  private static final double INCREASE_PER_ANSWER = 0.05;
  private static final double DECREASE_FACTOR = 0.6;
  private static final long DECREASE_INTERVAL_US = 1_000_000;

  private final int maximum;
  private final int minimum;
  private double limit;
  private int taskCount;
  private long nextChangeUs = Long.MIN_VALUE;

  OverloadShedder(int maximum) {
    this.maximum = maximum;
    minimum = Math.ceilDiv(maximum, 16);
    limit = Math.ceilDiv(maximum, 4);
  }

  synchronized int getLimit() {
    return (int) limit;
  }

  synchronized void acquirePermit() throws InterruptedException {
    while (taskCount >= getLimit()) {
      wait();
    }
    taskCount++;
  }

  synchronized void releasePermit() {
    taskCount--;
    notifyAll();
  }

  synchronized void waitUntilIdle() throws InterruptedException {
    while (taskCount > 0) {
      wait();
    }
  }

  synchronized void recordAnswer(boolean isOverloaded, long timeUs) {
    if (timeUs < nextChangeUs) {
      return;
    }
    if (isOverloaded) {
      limit = Math.max(minimum, limit * DECREASE_FACTOR);
      nextChangeUs = timeUs + DECREASE_INTERVAL_US;
    } else {
      limit = Math.min(maximum, limit + INCREASE_PER_ANSWER);
    }
  }
}
