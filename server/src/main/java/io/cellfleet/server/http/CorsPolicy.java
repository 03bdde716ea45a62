package io.cellfleet.server.http;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.collect.ImmutableSet.toImmutableSet;

import com.google.common.base.Ascii;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** The origins whose pages may call the cell API. Cookies are never allowed. Immutable. */
public final class CorsPolicy {
  public static final CorsPolicy NONE = new CorsPolicy(List.of());

  private static final Pattern ORIGIN =
      Pattern.compile("https?://([a-z0-9._-]+|\\[[0-9a-f:.]+])(:[0-9]+)?");

  /**
   * The wildcard covers the headers of tracing libraries. It does not cover {@code Authorization},
   * or any request with cookies.
   */
  private static final String ALLOWED_HEADERS =
      "Authorization, Content-Type, Content-Encoding, Idempotency-Key, If-Match, If-None-Match, Last-Event-ID, traceparent, tracestate, Cell-Deadline, Cell-Decimals, Cell-Fleet, Cell-Nulls, Cell-Retry, *";

  private static final String EXPOSED_HEADERS =
      "Cell-Version, Cell-Generation, Cell-Owner, Cell-Nulls, Cell-Outcome-Recorded, Date, ETag, Idempotent-Replayed, Retry-After";

  /** The most that Chromium accepts. */
  private static final int PREFLIGHT_MAX_AGE_SECONDS = 7_200;

  private final Set<String> origins;

  /** Ignores case, a trailing slash and a default port, which browsers never send. */
  public CorsPolicy(List<String> origins) {
    this.origins = origins.stream().map(CorsPolicy::normalizeOrigin).collect(toImmutableSet());
  }

  List<String> listOrigins() {
    return List.copyOf(origins);
  }

  boolean isListed(String origin) {
    return origins.contains(origin);
  }

  static boolean isPreflight(HttpRequest request) {
    return request.method().equals(HttpMethod.OPTIONS)
        && request.headers().contains(HttpHeaderNames.ACCESS_CONTROL_REQUEST_METHOD);
  }

  static FullHttpResponse createPreflightResponse() {
    var response = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.NO_CONTENT);
    response
        .headers()
        .add("Access-Control-Allow-Methods", "GET, POST")
        .add("Access-Control-Allow-Headers", ALLOWED_HEADERS)
        .addInt("Access-Control-Max-Age", PREFLIGHT_MAX_AGE_SECONDS);
    return response;
  }

  static void addResponseHeaders(HttpHeaders headers, String listedOrigin) {
    headers
        .add("Access-Control-Allow-Origin", listedOrigin)
        .add("Access-Control-Expose-Headers", EXPOSED_HEADERS)
        .add("Vary", "Origin");
  }

  static Problem describeUnlistedOrigin(String origin) {
    return new Problem(
        HttpResponseStatus.FORBIDDEN,
        "foreign_origin",
        "The Origin header is '%s', expected the listener's own origin or one of --cors-origins"
            .formatted(origin));
  }

  private static String normalizeOrigin(String text) {
    String origin =
        Ascii.toLowerCase(text.strip())
            .replaceFirst("/$", "")
            .replaceFirst("^(?:(http://.*):80|(https://.*):443)$", "$1$2");
    checkArgument(
        ORIGIN.matcher(origin).matches(),
        "--cors-origins has '%s', expected an origin without a path or wildcard, such as https://shop.example",
        text);
    return origin;
  }
}
