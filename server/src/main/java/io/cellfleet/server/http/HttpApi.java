package io.cellfleet.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpRequest;
import org.jspecify.annotations.Nullable;

/** The routes of one listener. Called on the event loop. */
public interface HttpApi {
  /** Decides from the request line and headers, before the body is read. */
  Route findRoute(HttpRequest request);

  /**
   * Returns a response only if the node is overloaded and {@code input}, which is not consumed, is
   * exactly one GET or POST that {@link #findRoute} would refuse with that response.
   */
  default @Nullable ProblemResponse findRefusal(ByteBuf input) {
    return null;
  }
}
