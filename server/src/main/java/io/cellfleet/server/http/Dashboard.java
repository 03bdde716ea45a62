package io.cellfleet.server.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.io.Resources;
import io.cellfleet.core.spi.Scheduler;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import tools.jackson.databind.json.JsonMapper;

/**
 * Serves the dashboard's files, which hold no fleet data and need no token.
 *
 * <p>Invariant: the page can send its token only to its own origin and to the configured ones, and
 * only pages of those origins can read this node's responses. Thread-safe.
 */
public final class Dashboard {
  private static final String SCRIPT_TYPE = "text/javascript; charset=utf-8";
  private static final Map<String, String> CONTENT_TYPES =
      Map.ofEntries(
          Map.entry("", "text/html; charset=utf-8"),
          Map.entry("/dashboard/icon.svg", "image/svg+xml"),
          Map.entry("/dashboard/style.css", "text/css; charset=utf-8"),
          Map.entry("/dashboard/api.js", SCRIPT_TYPE),
          Map.entry("/dashboard/charts.js", SCRIPT_TYPE),
          Map.entry("/dashboard/format.js", SCRIPT_TYPE),
          Map.entry("/dashboard/lookup.js", SCRIPT_TYPE),
          Map.entry("/dashboard/main.js", SCRIPT_TYPE),
          Map.entry("/dashboard/outsider.js", SCRIPT_TYPE),
          Map.entry("/dashboard/rollout.js", SCRIPT_TYPE),
          Map.entry("/dashboard/tables.js", SCRIPT_TYPE));

  private final List<String> origins;
  private final String contentSecurityPolicy;
  private final Map<String, byte[]> files = new ConcurrentHashMap<>();

  /** The page reads from one of the admin URLs {@code origins} while its own node restarts. */
  public Dashboard(List<String> origins) {
    this.origins = origins.stream().map(Dashboard::normalizeOrigin).toList();
    this.contentSecurityPolicy =
        "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; base-uri 'none';"
            + " form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script';"
            + " trusted-types 'none'; connect-src 'self'"
            + this.origins.stream().map(origin -> " " + origin).collect(Collectors.joining());
  }

  List<String> getOrigins() {
    return origins;
  }

  Optional<Route.PublicEndpoint> findFile(String path, Scheduler scheduler) {
    if (path.equals("/dashboard/origins.json")) {
      return Optional.of(_ ->
          completedFuture(
              createResponse("application/json", JsonMapper.shared().writeValueAsBytes(origins))));
    }
    String resource = path.isEmpty() ? "dashboard/index.html" : path.substring(1);
    return Optional.ofNullable(CONTENT_TYPES.get(path))
        .map(contentType ->
            _ ->
                scheduler.compute(() ->
                    createResponse(
                        contentType, files.computeIfAbsent(resource, Dashboard::readResource))));
  }

  /** Lets a page of a configured origin call the read-only {@code route}. */
  Route allowCrossOrigin(HttpRequest request, Route route) {
    String origin = request.headers().get(HttpHeaderNames.ORIGIN, "");
    if (!origins.contains(origin)) {
      return route;
    }
    Map<String, String> headers =
        Map.of(
            "Access-Control-Allow-Origin", origin,
            "Access-Control-Allow-Headers", "Authorization",
            "Access-Control-Max-Age", "600");
    if (request.method().equals(HttpMethod.OPTIONS)) {
      return (Route.PublicEndpoint)
          _ -> completedFuture(addHeaders(createResponse("text/plain", new byte[0]), headers));
    }
    return switch (route) {
      case Problem problem -> problem.withHeaders(headers);
      case ProblemResponse shared -> shared.problem.withHeaders(headers);
      case Route.Endpoint endpoint ->
          (Route.Endpoint)
              body -> endpoint.serve(body).thenApply(response -> addHeaders(response, headers));
      case Route.Handler _, Route.Ping _, Route.Filtered _, EventStreamRoute _ ->
          throw new IllegalArgumentException("Expected an admin route");
    };
  }

  private static FullHttpResponse addHeaders(
      FullHttpResponse response, Map<String, String> headers) {
    headers.forEach(response.headers()::set);
    return response;
  }

  private FullHttpResponse createResponse(String contentType, byte[] body) {
    FullHttpResponse response =
        Responses.create(HttpResponseStatus.OK, contentType, Unpooled.wrappedBuffer(body));
    response
        .headers()
        .set("Content-Security-Policy", contentSecurityPolicy)
        .set("X-Content-Type-Options", "nosniff");
    return response;
  }

  /** Returns {@code url} as a browser writes it in the Origin header. */
  private static String normalizeOrigin(String url) {
    String origin = url.strip().toLowerCase(Locale.ROOT).replaceFirst("/+$", "");
    if (!origin.matches("https?://[a-z0-9.-]+(:\\d+)?")) {
      throw new IllegalArgumentException(
          "--dashboard-origins contains '%s', expected http[s]://HOST[:PORT]".formatted(url));
    }
    return origin.replaceFirst(origin.startsWith("https:") ? ":443$" : ":80$", "");
  }

  private static byte[] readResource(String name) {
    try {
      return Resources.toByteArray(Resources.getResource(Dashboard.class, name));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
