package io.cellfleet.server.http;

import io.netty.channel.ChannelHandler;
import io.netty.handler.codec.http.HttpRequest;
import java.util.List;

/** The routes of one listener. Called on any of its I/O loops. */
public interface HttpApi {
  /** Decides from the request line and headers, before the body is read. */
  Route findRoute(HttpRequest request);

  /** Returns the handlers through which the decoded input of a new connection passes first. */
  default List<ChannelHandler> createRequestHandlers() {
    return List.of();
  }
}
