package io.cellfleet.core.spi;

import io.cellfleet.core.spi.memory.MemoryPlan;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** The memory of the node's process. */
public interface Heap {
  Heap NONE = (_, _) -> CompletableFuture.completedFuture(null);

  /**
   * Obtains the memory for {@code stateBytes} of resident cells from the operating system, so that
   * no request waits for it later. Completes on the event loop, within a bounded time.
   *
   * @param cancellation ends the work early once it is done
   */
  CompletableFuture<Void> prepareForState(long stateBytes, Future<?> cancellation);

  /** Returns the division of the heap. The default is for a simulated node. */
  default MemoryPlan getPlan() {
    return MemoryPlan.createUnbounded();
  }
}
