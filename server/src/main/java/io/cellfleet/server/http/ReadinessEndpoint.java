package io.cellfleet.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Splitter;
import io.cellfleet.core.Node;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/**
 * Answers the health checks on one listener, and detects whether anything polls them.
 *
 * <p>Not thread-safe. The event loop owns each instance.
 */
public final class ReadinessEndpoint {
  /** The route of one health check. */
  interface Check extends Route.PublicEndpoint {}

  private static final String DETECTION_PARAMETER = "detectionMs";

  /** The empty path is {@code /}, which most load balancers check by default. */
  private static final Set<String> CELL_LISTENER_PATHS = Set.of("", "/readyz");

  /** HAProxy's default check has the method OPTIONS. */
  private static final Set<HttpMethod> METHODS =
      Set.of(HttpMethod.GET, HttpMethod.HEAD, HttpMethod.OPTIONS);

  private final Future<Node> nodeFuture;
  private final HealthCheckHistory history = new HealthCheckHistory();
  private boolean hasLatestCheckFailed;

  public ReadinessEndpoint(Future<Node> nodeFuture) {
    this.nodeFuture = nodeFuture;
  }

  static Problem describeNotReady(String state) {
    return new Problem(
        HttpResponseStatus.SERVICE_UNAVAILABLE, "not_ready", "The node's state is " + state);
  }

  /** Returns {@code cellApi} with the health check routes, which need no token. Thread-safe. */
  public HttpApi addRoutes(HttpApi cellApi) {
    return request ->
        !request.uri().startsWith("/v1/") && isHealthCheck(request)
            ? findRoute(request)
            : cellApi.findRoute(request);
  }

  public boolean isPolled() {
    return history.isPolled(System.nanoTime());
  }

  /** Returns whether something polls this endpoint, and its latest answer was a success. */
  public boolean isPolledAsReady() {
    return isPolled() && !hasLatestCheckFailed;
  }

  /** Returns the longest detection time that a recent check has declared, or zero. */
  public Duration getDeclaredDetectionTime() {
    return history.getDeclaredTime(System.nanoTime());
  }

  /**
   * Returns how long the other checks must fail until their sender stops using the node, or zero.
   */
  public Duration estimateDetectionTime() {
    return history.estimateDetectionTime(System.nanoTime());
  }

  /** Returns the route of a health check. Thread-safe. */
  Route findRoute(HttpRequest request) {
    String query = RequestTarget.parse(request.uri()).query();
    Optional<String> millis =
        Splitter.on('&')
            .splitToStream(query)
            .filter(parameter -> parameter.startsWith(DETECTION_PARAMETER + "="))
            .map(parameter -> parameter.substring(DETECTION_PARAMETER.length() + 1))
            .findFirst();
    if (millis.isPresent() && !millis.get().matches("[1-9][0-9]{0,8}")) {
      return new Problem(
          HttpResponseStatus.BAD_REQUEST,
          "invalid_argument",
          "%s is '%s', expected a positive number of milliseconds"
              .formatted(DETECTION_PARAMETER, millis.get()));
    }
    Optional<Duration> detectionTime = millis.map(text -> Duration.ofMillis(Long.parseLong(text)));
    return (Check) _ -> answerCheck(detectionTime);
  }

  private CompletableFuture<FullHttpResponse> answerCheck(Optional<Duration> detectionTime) {
    if (!nodeFuture.isDone()) {
      return completedFuture(describeNotReady("starting").toResponse());
    }
    Node node = nodeFuture.resultNow();
    return node.confirmReadiness()
        .thenApply(ready -> {
          hasLatestCheckFailed = !ready;
          if (!ready) {
            return describeNotReady(
                    node.isReady()
                        ? "unconfirmed by the store and its peers"
                        : node.getReport().state())
                .toResponse();
          }
          long nowNanos = System.nanoTime();
          detectionTime.ifPresentOrElse(
              declared -> history.recordDeclaration(nowNanos, declared),
              () -> history.recordSuccess(nowNanos));
          return Responses.create(
              HttpResponseStatus.OK, AdminApi.PLAIN_TEXT, Unpooled.copiedBuffer("ok\n", UTF_8));
        });
  }

  private static boolean isHealthCheck(HttpRequest request) {
    return METHODS.contains(request.method())
        && CELL_LISTENER_PATHS.contains(RequestTarget.parse(request.uri()).path());
  }
}
