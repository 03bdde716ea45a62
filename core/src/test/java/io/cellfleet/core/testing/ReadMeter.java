package io.cellfleet.core.testing;

import com.google.protobuf.ByteString;
import io.cellfleet.core.spi.ObjectStore;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResponse;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Measures the most bytes that reads of a store have had in flight at the same time. */
public final class ReadMeter implements ObjectStore {
  private final InMemoryStore store;
  private long inFlightBytes;
  private long peakBytes;

  public ReadMeter(InMemoryStore store) {
    this.store = store;
  }

  public long getPeakBytes() {
    return peakBytes;
  }

  @Override
  public CompletableFuture<StoreResponse> send(StoreRequest request, Pool pool, Duration timeout) {
    long bytes =
        switch (request) {
          case StoreRequest.Get get ->
              store.objects.getOrDefault(get.key(), ByteString.EMPTY).size();
          case StoreRequest.GetRange range -> range.length();
          default -> 0;
        };
    inFlightBytes += bytes;
    peakBytes = Math.max(peakBytes, inFlightBytes);
    return store.send(request, pool, timeout).whenComplete((_, _) -> inFlightBytes -= bytes);
  }
}
