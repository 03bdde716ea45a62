package io.cellfleet.server.http;

import com.google.common.base.Suppliers;
import io.cellfleet.core.Node;
import io.cellfleet.core.base.tenant.Tenants;
import io.cellfleet.core.spi.Scheduler;
import io.cellfleet.executor.Application;
import io.cellfleet.executor.ResultBudget;
import io.cellfleet.server.trace.RequestTracer;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.AsciiString;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Checks the fleet id and the token of each request to the cell API, and selects its route. */
public final class CellApi implements HttpApi {
  private static final AsciiString CELL_FLEET = AsciiString.cached("Cell-Fleet");

  private static final Problem STARTING =
      new Problem(HttpResponseStatus.SERVICE_UNAVAILABLE, "not_ready", "The node is starting");
  private static final Problem WRONG_FLEET =
      new Problem(
          HttpResponseStatus.MISDIRECTED_REQUEST,
          "wrong_fleet",
          "The Cell-Fleet header names another fleet, or this fleet before a restart of all its nodes");

  private final Node node;
  private final Supplier<byte[]> openApiJson;
  private final Scheduler scheduler;
  private final BearerToken token;
  private final List<String> corsOrigins;
  private final RoutesEndpoint routes;
  private final HistoryEndpoint history;
  private final MethodRouter methods;

  public CellApi(
      Node node,
      Application application,
      Scheduler scheduler,
      BearerToken token,
      CorsPolicy cors,
      Tenants tenants,
      EventStreams streams,
      ResultBudget resultBudget,
      RequestTracer tracer) {
    this.node = node;
    this.openApiJson = Suppliers.memoize(() -> OpenApiDocument.encodeDocument(application));
    this.scheduler = scheduler;
    this.token = token;
    this.corsOrigins = cors.listOrigins();
    this.routes = new RoutesEndpoint(node);
    this.history = new HistoryEndpoint(node, scheduler, resultBudget);
    this.methods =
        new MethodRouter(
            node,
            application,
            new CellCalls(node, tracer, application.getTracer()),
            tenants,
            streams);
  }

  @Override
  public Route findRoute(HttpRequest request) {
    // Before the token: another fleet's client has another token, and must retry elsewhere.
    String expectedFleetId = request.headers().get(CELL_FLEET);
    if (expectedFleetId != null && !expectedFleetId.equals(node.getFleetId())) {
      return node.getFleetId().isEmpty() ? STARTING : WRONG_FLEET;
    }
    var target = RequestTarget.parse(request.uri());
    // A client checks an address in this way before it sends its token there.
    if (expectedFleetId != null && target.path().equals("/v1/ping")) {
      return routeGet(
          request, target, new Route.Ping("{\"fleetId\":\"%s\"}".formatted(node.getFleetId())));
    }
    if (request instanceof ScopedRequest) {
      return target.path().equals(RoutesEndpoint.FLEET_PATH)
          ? routeGet(
              request, target, (Route.Endpoint) _ -> encodeInBackground(routes.describeDate()))
          : methods.routeCell(request, target);
    }
    Optional<Problem> refusal = token.findRefusal(request, corsOrigins);
    if (refusal.isPresent()) {
      return refusal.get();
    }

    if (target.path().equals("/v1/ping")) {
      return routeGet(request, target, new Route.Ping("{}"));
    }
    if (RoutesEndpoint.servesPath(target.path())) {
      return routeGet(
          request,
          target,
          (Route.Endpoint) _ -> routes.listRoutes(target).thenCompose(this::encodeInBackground));
    }
    if (target.path().equals(HistoryEndpoint.FEED_PATH)) {
      return routeGet(request, target, history.findFeedRoute(target.query()));
    }
    if (target.path().equals("/v1/openapi.json")) {
      return routeGet(request, target, (Route.Endpoint) _ -> encodeInBackground(openApiJson));
    }
    return methods.routeCell(request, target);
  }

  private static Route routeGet(HttpRequest request, RequestTarget target, Route route) {
    return MethodRouter.getRoutedMethod(request).equals(HttpMethod.GET)
        ? route
        : Problem.forWrongMethod(target.path(), request.method(), HttpMethod.GET);
  }

  private CompletableFuture<FullHttpResponse> encodeInBackground(Supplier<byte[]> json) {
    return scheduler.compute(
        () -> Responses.createJson(HttpResponseStatus.OK, Unpooled.wrappedBuffer(json.get())));
  }
}
