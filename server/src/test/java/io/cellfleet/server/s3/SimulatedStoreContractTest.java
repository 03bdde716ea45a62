package io.cellfleet.server.s3;

import io.cellfleet.core.spi.ObjectStore;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResponse;
import io.cellfleet.simulator.environment.EventQueue;
import io.cellfleet.simulator.environment.SimulatedStore;
import java.util.List;
import java.util.concurrent.CompletableFuture;

final class SimulatedStoreContractTest extends ObjectStoreContract {
  private final EventQueue queue = new EventQueue(1);
  private final ObjectStore store = new SimulatedStore(queue, 1000);

  @Override
  List<StoreResponse> sendConcurrently(List<StoreRequest> requests) {
    List<CompletableFuture<StoreResponse>> responses =
        requests.stream()
            .map(request -> store.send(request, ObjectStore.Pool.GENERAL, TestClient.TIMEOUT))
            .toList();
    return responses.stream().map(response -> queue.runUntilDone(response)).toList();
  }
}
