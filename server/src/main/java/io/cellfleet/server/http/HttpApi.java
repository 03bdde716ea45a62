package io.cellfleet.server.http;

import io.netty.handler.codec.http.HttpRequest;

/** The routes of one listener. Called on the event loop. */
public interface HttpApi {
  /** Decides from the request line and headers, before the body is read. */
  Route findRoute(HttpRequest request);

  /** Replaces {@link #findRoute} while the listener has more input than it can handle. */
  default Route findRouteDuringOverload(HttpRequest request) {
    return findRoute(request);
  }
}
