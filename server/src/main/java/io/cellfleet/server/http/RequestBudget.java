package io.cellfleet.server.http;

import io.cellfleet.core.spi.memory.MemoryPool;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.concurrent.Semaphore;

/** Counts one listener's authenticated requests and their bytes in progress. Thread-safe. */
final class RequestBudget {
  final MemoryPool bytes;
  final Semaphore requests;

  private final int maxRequestCount;

  RequestBudget(HttpLimits limits) {
    maxRequestCount = limits.maxRequestsInProgress();
    bytes = new MemoryPool(limits.maxBytesInProgress());
    requests = new Semaphore(maxRequestCount);
  }

  boolean hasCapacityFor(int requestCount, long byteCount) {
    return requestCount <= requests.availablePermits() && byteCount <= bytes.getAvailableBytes();
  }

  boolean hasRequestInProgress() {
    return requests.availablePermits() < maxRequestCount;
  }

  Problem describeOverload() {
    return new Problem(
        HttpResponseStatus.TOO_MANY_REQUESTS,
        "overloaded",
        "This node has %d requests (limit %d) and %d bytes (limit %d) in progress"
            .formatted(
                maxRequestCount - requests.availablePermits(),
                maxRequestCount,
                bytes.getReservedBytes(),
                bytes.getCapacityBytes()));
  }
}
