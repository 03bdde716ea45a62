package io.cellfleet.simulator.environment;

/** Counts the simulation's nanoseconds, until a fault makes it jump or changes its rate. */
final class AdjustableCounter {
  private final EventQueue queue;
  private double rate = 1;
  private long adjustmentNanos;
  private long valueAtAdjustmentNanos;

  AdjustableCounter(EventQueue queue) {
    this.queue = queue;
  }

  long readNanos() {
    return valueAtAdjustmentNanos + (long) ((queue.getNowNanos() - adjustmentNanos) * rate);
  }

  double getRate() {
    return rate;
  }

  void adjustCounter(long jumpNanos, double newRate) {
    valueAtAdjustmentNanos = readNanos() + jumpNanos;
    adjustmentNanos = queue.getNowNanos();
    rate = newRate;
  }
}
