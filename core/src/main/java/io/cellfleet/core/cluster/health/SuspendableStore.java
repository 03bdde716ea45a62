package io.cellfleet.core.cluster.health;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.spi.ObjectStore;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResponse;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Delays an incarnation's writes on request; see {@link QuorumMonitor}. Safety does not depend on
 * this, because the network may delay any request as well.
 *
 * <p>Not thread-safe. The node's event loop owns the instance.
 */
public final class SuspendableStore implements ObjectStore {
  private final ObjectStore store;
  private CompletableFuture<Void> resumption = completedFuture(null);
  private Supplier<CompletableFuture<Void>> gate = () -> completedFuture(null);
  private Predicate<StoreRequest> isGated = _ -> false;

  public SuspendableStore(ObjectStore store) {
    this.store = store;
  }

  @Override
  public CompletableFuture<StoreResponse> send(StoreRequest request, Pool pool, Duration timeout) {
    return pool == Pool.LEASE || isGated.test(request)
        ? gate.get().thenCompose(_ -> sendAfterResumption(request, pool, timeout))
        : sendAfterResumption(request, pool, timeout);
  }

  /**
   * Each renewal, and each new object under {@code keyPrefix}, waits for a result of {@code
   * newGate}.
   */
  void setGate(String keyPrefix, Supplier<CompletableFuture<Void>> newGate) {
    gate = newGate;
    isGated =
        request ->
            request instanceof StoreRequest.Create create && create.key().startsWith(keyPrefix);
  }

  private CompletableFuture<StoreResponse> sendAfterResumption(
      StoreRequest request, Pool pool, Duration timeout) {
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
