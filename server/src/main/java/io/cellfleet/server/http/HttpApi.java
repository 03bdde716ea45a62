package io.cellfleet.server.http;

import io.netty.handler.codec.http.HttpRequest;

/** The routes of one listener. Called on any of its I/O loops. */
public interface HttpApi {
  /** Decides from the request line and headers, before the body is read. */
  Route findRoute(HttpRequest request);
}
