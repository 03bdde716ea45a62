package io.cellfleet.server.http;

import com.google.common.collect.ConcurrentHashMultiset;
import io.cellfleet.server.token.TokenVerifier;
import io.netty.channel.ChannelHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Adds to the cell API what browsers need: CORS, the limits on callers with scoped tokens, and
 * refusals after which an {@code EventSource} reconnects. Other requests pass unchanged.
 *
 * <p>Thread-safe.
 */
public final class BrowserApi implements HttpApi {
  private static final int MAX_REQUESTS_PER_SUBJECT = 32;

  private static final Problem SUBJECT_LIMIT =
      new Problem(
          HttpResponseStatus.TOO_MANY_REQUESTS,
          "too_many_requests",
          "The token's subject already has %d requests and streams on this node"
              .formatted(MAX_REQUESTS_PER_SUBJECT));

  /**
   * What browsers may do on the cell listener.
   *
   * @param tokenVerifier null if the node accepts no scoped token
   */
  public record Settings(
      @Nullable TokenVerifier tokenVerifier, CorsPolicy cors, int maxSubscriptions)
      implements AutoCloseable {
    public static final int DEFAULT_MAX_SUBSCRIPTIONS = 20_000;
    public static final Settings DEFAULT =
        new Settings(null, CorsPolicy.NONE, DEFAULT_MAX_SUBSCRIPTIONS);

    @Override
    public void close() {
      if (tokenVerifier != null) {
        tokenVerifier.close();
      }
    }
  }

  private final HttpApi cellApi;
  private final BearerToken apiToken;
  private final Settings settings;
  private final ConcurrentHashMultiset<String> activeSubjects = ConcurrentHashMultiset.create();

  public BrowserApi(HttpApi cellApi, BearerToken apiToken, Settings settings) {
    this.cellApi = cellApi;
    this.apiToken = apiToken;
    this.settings = settings;
  }

  @Override
  public List<ChannelHandler> createRequestHandlers() {
    TokenVerifier verifier = settings.tokenVerifier();
    return verifier == null ? List.of() : List.of(new ScopedTokenHandler(verifier, apiToken));
  }

  @Override
  public Route findRoute(HttpRequest request) {
    String origin = request.headers().get(HttpHeaderNames.ORIGIN);
    boolean isScoped = request instanceof ScopedRequest;
    boolean isStream = EventStreamRoute.isRequested(request);
    if (origin == null && !isScoped && !isStream) {
      return cellApi.findRoute(request);
    }
    String listedOrigin = origin != null && settings.cors().isListed(origin) ? origin : null;
    var filter = new ResponseFilter(listedOrigin, isScoped, isStream);
    // A request with the API token may have any origin, because gateways forward that header.
    if (origin != null
        && listedOrigin == null
        && (isScoped || CorsPolicy.isPreflight(request))
        && !SameOriginCheck.isOwnOrigin(request, origin)) {
      return filterRoute(CorsPolicy.describeUnlistedOrigin(origin), filter);
    }
    if (listedOrigin != null && CorsPolicy.isPreflight(request)) {
      return filterRoute(
          (Route.PublicEndpoint)
              _ -> CompletableFuture.completedFuture(CorsPolicy.createPreflightResponse()),
          filter);
    }
    return request instanceof ScopedRequest scoped
        ? routeScopedRequest(scoped, filter)
        : filterRoute(cellApi.findRoute(request), filter);
  }

  private Route routeScopedRequest(ScopedRequest request, ResponseFilter filter) {
    Optional<Problem> refusal = ScopedRequest.findProblem(request.verification);
    if (refusal.isPresent()) {
      return filterRoute(refusal.get(), filter);
    }
    Route route = cellApi.findRoute(request);
    String subject = request.getClaims().principal().subject();
    if (activeSubjects.add(subject, 1) >= MAX_REQUESTS_PER_SUBJECT) {
      activeSubjects.remove(subject);
      return filterRoute(SUBJECT_LIMIT, filter);
    }
    return new Route.Filtered(route, filter, () -> activeSubjects.remove(subject));
  }

  private static Route filterRoute(Route route, ResponseFilter filter) {
    return new Route.Filtered(route, filter, /* permitReleaser= */ null);
  }

  /** Never modifies its argument, which several requests may share. */
  private record ResponseFilter(@Nullable String listedOrigin, boolean isScoped, boolean isStream)
      implements UnaryOperator<FullHttpResponse> {
    @Override
    public FullHttpResponse apply(FullHttpResponse original) {
      FullHttpResponse response = original;
      if (original instanceof ProblemResponse refusal) {
        Problem problem = isScoped ? refusal.problem.withoutInternalDetail() : refusal.problem;
        if (isStream && problem.isRetryable()) {
          response = EventEncoder.createRefusal(problem);
          original.release();
        } else if (!problem.equals(refusal.problem)) {
          response = problem.toResponse();
          response.headers().set(original.headers());
          response.headers().setInt("Content-Length", response.content().readableBytes());
          original.release();
        }
      }
      if (listedOrigin == null) {
        return response;
      }
      var copy =
          new DefaultFullHttpResponse(
              response.protocolVersion(), response.status(), response.content());
      CorsPolicy.addResponseHeaders(copy.headers().set(response.headers()), listedOrigin);
      return copy;
    }
  }
}
