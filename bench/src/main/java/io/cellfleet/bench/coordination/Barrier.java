package io.cellfleet.bench.coordination;

/** Synchronizes the generators of one run. Closing it leaves the run. */
public interface Barrier extends AutoCloseable {
  /** The barrier of a run with one generator. */
  Barrier NONE = _ -> {};

  /** The points at which generators wait for each other, in order. */
  enum Phase {
    CONNECTED,
    FLEET_READY,
    PRELOADED,
    LOAD_STARTED,
    LOAD_ENDED,
    CLOSED
  }

  /** Returns once every generator that is still running has reached {@code phase}. */
  void waitForPartitions(Phase phase) throws InterruptedException;

  @Override
  default void close() {}
}
