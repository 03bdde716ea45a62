package io.cellfleet.server.http;

import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.concurrent.CompletableFuture;

/**
 * Lets a port be bound before its API can serve. Until {@code api} is complete, connections are
 * held, and then get 503.
 */
public record DeferredApi(CompletableFuture<HttpApi> api) implements HttpApi {
  static final Problem STARTING =
      new Problem(HttpResponseStatus.SERVICE_UNAVAILABLE, "not_ready", "The node is starting");

  @Override
  public Route findRoute(HttpRequest request) {
    return api.isDone() ? api.resultNow().findRoute(request) : STARTING;
  }

  @Override
  public CompletableFuture<?> getAvailability() {
    return api;
  }
}
