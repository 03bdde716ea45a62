package io.cellfleet.core.spi;

/** Tells whether the node's JVM may have delayed a request. */
public interface JvmMonitor {
  /** The JVM has started recently, so much of its code is not yet compiled. */
  int YOUNG_JVM = 1;

  /** The garbage collector has paused the JVM. */
  int COLLECTOR_PAUSE = 2;

  JvmMonitor NONE = _ -> 0;

  /** Returns the bitwise OR of the marks that apply to the last {@code durationNanos}. */
  int readMarks(long durationNanos);
}
