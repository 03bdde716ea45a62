package io.cellfleet.server.http;

import io.netty.handler.codec.http.HttpResponseStatus;

/** Counts one listener's authenticated requests and their bytes in progress. Thread-safe. */
final class RequestBudget {
  private final HttpLimits limits;
  private int requestCount;
  private long byteCount;

  RequestBudget(HttpLimits limits) {
    this.limits = limits;
  }

  synchronized boolean hasCapacityFor(int requests, long bytes) {
    return requestCount + requests <= limits.maxRequestsInProgress()
        && byteCount + bytes <= limits.maxBytesInProgress();
  }

  synchronized boolean tryAcquire(int requests, long bytes) {
    if (!hasCapacityFor(requests, bytes)) {
      return false;
    }
    requestCount += requests;
    byteCount += bytes;
    return true;
  }

  /** Counts {@code bytes} that are already allocated, even above the limit. */
  synchronized void forceAcquire(long bytes) {
    byteCount += bytes;
  }

  synchronized void release(int requests, long bytes) {
    requestCount -= requests;
    byteCount -= bytes;
  }

  synchronized Problem describeOverload() {
    return new Problem(
        HttpResponseStatus.TOO_MANY_REQUESTS,
        "overloaded",
        "This node has %d requests (limit %d) and %d bytes (limit %d) in progress"
            .formatted(
                requestCount,
                limits.maxRequestsInProgress(),
                byteCount,
                limits.maxBytesInProgress()));
  }
}
