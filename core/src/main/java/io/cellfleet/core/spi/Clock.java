package io.cellfleet.core.spi;

/** The node's monotonic clock and wall clock. */
public interface Clock {
  /** Returns nanoseconds since an arbitrary origin, as {@link System#nanoTime} does. */
  long readNanos();

  /** Returns the wall clock's time, whose steps reveal a suspension, or 0 on a host without one. */
  default long readWallMillis() {
    return 0;
  }
}
