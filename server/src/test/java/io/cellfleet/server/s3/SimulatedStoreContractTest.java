package io.cellfleet.server.s3;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.spi.ObjectStore;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResponse;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.simulator.environment.EventQueue;
import io.cellfleet.simulator.environment.SimulatedStore;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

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

  @Test
  void finishesDownloadThatTakesLongerThanTimeout() {
    sendRequest(new StoreRequest.Create("slow", ByteString.copyFrom(new byte[20 << 20])));
    var timeoutElapsed = new AtomicBoolean();
    queue.schedule(Duration.ofSeconds(2).toNanos(), () -> timeoutElapsed.set(true));

    StoreResponse response =
        queue.runUntilDone(
            store.send(
                new StoreRequest.Get("slow"), ObjectStore.Pool.GENERAL, Duration.ofSeconds(1)));

    assertThat(response.result()).isInstanceOf(StoreResult.Found.class);
    assertThat(timeoutElapsed).isTrue();
  }
}
