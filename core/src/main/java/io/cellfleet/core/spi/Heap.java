package io.cellfleet.core.spi;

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

  /** Returns the heap's maximum size, or 0 if it is unknown. */
  default long getMaxBytes() {
    return 0;
  }
}
