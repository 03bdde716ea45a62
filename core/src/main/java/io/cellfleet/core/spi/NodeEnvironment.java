package io.cellfleet.core.spi;

import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * The host's services for one node.
 *
 * @param random the source of identifiers, secrets and jitter; cryptographically strong in
 *     production
 * @param invariantViolationHandler told of each unexpected exception in the core, which then ends
 *     its incarnation and rejoins
 */
public record NodeEnvironment(
    Clock clock,
    Scheduler scheduler,
    RandomGenerator random,
    ObjectStore store,
    PeerTransport transport,
    CellExecutor executor,
    Consumer<Throwable> invariantViolationHandler,
    JvmMonitor jvmMonitor,
    Heap heap) {
  /** Creates the environment of a simulated node, which has no JVM of its own. */
  public NodeEnvironment(
      Clock clock,
      Scheduler scheduler,
      RandomGenerator random,
      ObjectStore store,
      PeerTransport transport,
      CellExecutor executor,
      Consumer<Throwable> invariantViolationHandler) {
    this(
        clock,
        scheduler,
        random,
        store,
        transport,
        executor,
        invariantViolationHandler,
        JvmMonitor.NONE,
        Heap.NONE);
  }
}
