package io.cellfleet.core.cluster.health;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.spi.ObjectStore;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResponse;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Delays an incarnation's writes on request; see {@link QuorumMonitor}. Safety does not depend on
 * this, because the network may delay any request as well.
 *
 * <p>Not thread-safe. The node's event loop owns the instance.
 */
public final class SuspendableStore implements ObjectStore {
  private final ObjectStore store;
  private CompletableFuture<Void> resumption = completedFuture(null);

  public SuspendableStore(ObjectStore store) {
    this.store = store;
  }

  @Override
  public CompletableFuture<StoreResponse> send(StoreRequest request, Pool pool, Duration timeout) {
    return !resumption.isDone()
            && (request instanceof StoreRequest.Create || request instanceof StoreRequest.Replace)
        ? resumption.thenCompose(_ -> store.send(request, pool, timeout))
        : store.send(request, pool, timeout);
  }

  void suspendWrites() {
    if (resumption.isDone()) {
      resumption = new CompletableFuture<>();
    }
  }

  void resumeWrites() {
    resumption.complete(null);
  }
}
