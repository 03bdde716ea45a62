package io.cellfleet.server.http;

import com.google.common.base.Ascii;
import io.cellfleet.core.cell.routing.ClientRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A subscription to {@code query}. Its response takes the rest of the connection.
 *
 * @param authorization null unless the request has a scoped token
 */
record EventStreamRoute(
    EventStreams streams, ClientRequest query, @Nullable Authorization authorization)
    implements Route {

  /** Tells whether a stream's scoped token is still valid. */
  @FunctionalInterface
  interface Authorization {
    Optional<Problem> findProblem();
  }

  /**
   * Returns whether {@code request} asks for events. A client that also accepts JSON does not: code
   * that is generated from the OpenAPI document may list both types for a plain query.
   */
  static boolean isRequested(HttpRequest request) {
    String accept = request.headers().get(HttpHeaderNames.ACCEPT);
    if (accept == null
        || accept.length() < EventEncoder.CONTENT_TYPE.length()
        || !request.method().equals(HttpMethod.GET)) {
      return false;
    }
    String mediaTypes = Ascii.toLowerCase(accept);
    return mediaTypes.contains(EventEncoder.CONTENT_TYPE)
        && !mediaTypes.contains("application/json");
  }

  @Override
  public boolean isAuthenticated() {
    return true;
  }
}
