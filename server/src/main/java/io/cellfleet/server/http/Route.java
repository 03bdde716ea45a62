package io.cellfleet.server.http;

import com.google.protobuf.ByteString;
import io.netty.handler.codec.http.FullHttpResponse;
import java.util.concurrent.CompletableFuture;

/** What to do with a request: refuse it with a {@link Problem}, or read its body and serve it. */
public sealed interface Route permits Problem, ProblemResponse, Route.Endpoint {
  /** Serves one request. It is called, and its future completes, on the event loop. */
  @FunctionalInterface
  non-sealed interface Endpoint extends Route {
    CompletableFuture<FullHttpResponse> serve(ByteString body);
  }
}
