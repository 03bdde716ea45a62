package io.cellfleet.server.http;

import com.google.protobuf.ByteString;
import io.netty.handler.codec.http.FullHttpResponse;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** What answers a request: a {@link Problem}, which needs no body, or a {@link Handler}. */
public sealed interface Route
    permits Problem, ProblemResponse, Route.Ping, Route.Handler, Route.Filtered, EventStreamRoute {
  /** Returns whether only a request that has passed its listener's token check gets this route. */
  default boolean isAuthenticated() {
    return this instanceof Handler && !(this instanceof PublicEndpoint);
  }

  /** Answered on the I/O loop, so its latency is that of the network and the machine alone. */
  record Ping(String json) implements Route {}

  /**
   * Wraps {@code route}, whose response, or whatever refusal replaces it, passes {@code
   * responseFilter}.
   *
   * @param permitReleaser runs once when the request has ended. It is null unless the request has a
   *     valid scoped token.
   */
  record Filtered(
      Route route,
      UnaryOperator<FullHttpResponse> responseFilter,
      @Nullable Runnable permitReleaser)
      implements Route {}

  /** A route that needs the request's body and the event loop. */
  non-sealed interface Handler extends Route {
    /** Called on the connection's I/O loop. */
    Call prepareCall(ByteString body);
  }

  /** A request for a method that the application declares. */
  record MethodCall(String type, String method, Handler handler) implements Handler {
    @Override
    public Call prepareCall(ByteString body) {
      return handler.prepareCall(body);
    }
  }

  /** A handler that runs wholly on the event loop, and is served during an overload too. */
  interface Endpoint extends Handler {
    CompletableFuture<FullHttpResponse> serve(ByteString body);

    @Override
    default Call prepareCall(ByteString body) {
      return new Call(
          /* needsAdmission= */ false,
          _ ->
              serve(body)
                  .thenApply(response ->
                      new Call.Result(response.content().readableBytes(), () -> response)));
    }
  }

  /**
   * An endpoint that needs no token. It uses no budget of authenticated requests, so its request's
   * body is discarded, and its response must be small.
   */
  interface PublicEndpoint extends Endpoint {
    @Override
    default Call prepareCall(ByteString body) {
      return new Call(
          /* needsAdmission= */ false,
          _ -> serve(body).thenApply(response -> new Call.Result(0, () -> response)));
    }
  }
}
