package io.cellfleet.server.http;

import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.concurrent.Future;

/** Answers 503 until {@code api} is complete, so that a port can be bound before its API exists. */
public record DeferredApi(Future<HttpApi> api) implements HttpApi {
  static final Problem STARTING =
      new Problem(HttpResponseStatus.SERVICE_UNAVAILABLE, "not_ready", "The node is starting");

  @Override
  public Route findRoute(HttpRequest request) {
    return api.isDone() ? api.resultNow().findRoute(request) : STARTING;
  }
}
