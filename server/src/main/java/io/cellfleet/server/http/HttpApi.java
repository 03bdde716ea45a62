package io.cellfleet.server.http;

import io.netty.handler.codec.http.HttpRequest;
import java.util.concurrent.CompletableFuture;

/** The routes of one listener. Called on any of its I/O loops. */
public interface HttpApi {
  /** Decides from the request line and headers, before the body is read. */
  Route findRoute(HttpRequest request);

  /** Returns a future before whose completion new connections are held, for a limited time. */
  default CompletableFuture<?> getAvailability() {
    return CompletableFuture.completedFuture(null);
  }
}
