package io.cellfleet.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.Node;
import io.cellfleet.core.NodeReport;
import io.cellfleet.core.operations.rollout.GateDecision;
import io.cellfleet.core.operations.rollout.GateQuery;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.NodeDescription;
import io.cellfleet.core.spi.Scheduler;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Health checks, metrics, drain, the fleet view and the dashboard. Reports are encoded off the
 * event loop.
 */
public final class AdminApi implements HttpApi {
  static final String PLAIN_TEXT = "text/plain; charset=utf-8";
  private static final String PROMETHEUS_TEXT = "text/plain; version=0.0.4; charset=utf-8";

  private final Future<Node> nodeFuture;
  private final Function<NodeReport, String> metricsFormatter;
  private final Scheduler scheduler;
  private final ReadinessEndpoint readiness;
  private final BearerToken token;
  private final BearerToken metricsToken;
  private final Dashboard dashboard;

  /** Until {@code nodeFuture} completes, every route that needs the node answers 503. */
  public AdminApi(
      Future<Node> nodeFuture,
      Function<NodeReport, String> metricsFormatter,
      Scheduler scheduler,
      BearerToken token,
      BearerToken metricsToken,
      Dashboard dashboard) {
    this.nodeFuture = nodeFuture;
    this.readiness = new ReadinessEndpoint(nodeFuture);
    this.metricsFormatter = metricsFormatter;
    this.scheduler = scheduler;
    this.token = token;
    this.metricsToken = metricsToken;
    this.dashboard = dashboard;
  }

  public ReadinessEndpoint getReadinessCheck() {
    return readiness;
  }

  @Override
  public Route findRoute(HttpRequest request) {
    RequestTarget target = RequestTarget.parse(request.uri());
    Optional<Route.PublicEndpoint> file = dashboard.findFile(target.path(), scheduler);
    if (file.isPresent()) {
      return checkMethod(request, target.path(), file.get());
    }
    Route route = checkMethod(request, target.path(), findApiRoute(request, target));
    return isFleetPath(target.path()) ? dashboard.allowCrossOrigin(request, route) : route;
  }

  private Route findApiRoute(HttpRequest request, RequestTarget target) {
    String path = target.path();
    boolean exempt =
        path.equals("/livez")
            || path.equals("/readyz")
            || (path.equals("/metrics") && metricsToken.isPresentIn(request));
    Optional<Problem> refusal =
        exempt
            ? Optional.empty()
            : token.findRefusal(request, isFleetPath(path) ? dashboard.getOrigins() : List.of());
    if (refusal.isPresent()) {
      return refusal.get();
    }
    if (PendingWorkEndpoint.isEntryPath(path)) {
      return routeDiscard(path);
    }
    return switch (path) {
      case "/livez" -> (Route.PublicEndpoint) _ -> completedFuture(createOk(PLAIN_TEXT, "ok\n"));
      case "/readyz" -> readiness.findRoute(request);
      case "/metrics" -> createEndpoint(this::scrapeMetrics);
      case "/v1/node" -> createEndpoint(this::describeNode);
      case "/v1/node/drain" ->
          createEndpoint(node -> node.drain().thenCompose(_ -> describeNode(node)));
      case RestoreEndpoint.PATH,
          RestoreEndpoint.SCHEMA_PATH,
          RestoreEndpoint.DATE_PATH,
          RestoreEndpoint.STATUS_PATH,
          RestoreEndpoint.RECORD_PATH ->
          RestoreEndpoint.findRoute(nodeFuture, target);
      case FinalizationEndpoint.PATH ->
          createEndpoint(FinalizationEndpoint::finalizeClusterVersion);
      case "/v1/fleet" ->
          createEndpoint(node -> node.describeFleet().thenCompose(this::encodeFleet));
      case RolloutEndpoint.READ_PATH -> createEndpoint(RolloutEndpoint::readObject);
      case RolloutEndpoint.WRITE_PATH ->
          (Route.Endpoint)
              body -> createEndpoint(node -> RolloutEndpoint.writeObject(node, body)).serve(body);
      case PendingWorkEndpoint.PATH ->
          createEndpoint(node -> PendingWorkEndpoint.listEntries(node, scheduler));
      case HistoryEndpoint.STATUS_PATH -> createEndpoint(HistoryEndpoint::describeHistory);
      case CellLookupEndpoint.PATH -> routeCellLookup(target.query());
      case "/v1/fleet/rollout-gate" -> routeRolloutGate(target.query());
      default ->
          new Problem(
              HttpResponseStatus.NOT_FOUND,
              "unknown_route",
              "The admin API has no route '%s'".formatted(path));
    };
  }

  /** Returns whether {@code path} is a read-only route that another node's dashboard may call. */
  private static boolean isFleetPath(String path) {
    return path.startsWith("/v1/fleet");
  }

  private static Route checkMethod(HttpRequest request, String path, Route route) {
    HttpMethod allowed =
        switch (path) {
          case "/v1/node/drain", FinalizationEndpoint.PATH, RestoreEndpoint.PATH -> HttpMethod.POST;
          case RestoreEndpoint.SCHEMA_PATH,
              RestoreEndpoint.RECORD_PATH,
              RolloutEndpoint.WRITE_PATH ->
              HttpMethod.PUT;
          default -> PendingWorkEndpoint.isEntryPath(path) ? HttpMethod.DELETE : HttpMethod.GET;
        };
    HttpMethod method =
        request.method().equals(HttpMethod.HEAD) ? HttpMethod.GET : request.method();
    return route instanceof Problem || method.equals(allowed)
        ? route
        : Problem.forWrongMethod(path, request.method(), allowed);
  }

  private Route routeCellLookup(String query) {
    CellRequest request;
    try {
      request = CellLookupEndpoint.parseQuery(query);
    } catch (IllegalArgumentException failure) {
      return new Problem(
          HttpResponseStatus.BAD_REQUEST, "invalid_argument", String.valueOf(failure.getMessage()));
    }
    return createEndpoint(node -> CellLookupEndpoint.lookUpCell(node, scheduler, request));
  }

  private Route routeDiscard(String path) {
    CellRequest request;
    try {
      request = PendingWorkEndpoint.parseDiscard(path);
    } catch (IllegalArgumentException failure) {
      return new Problem(
          HttpResponseStatus.BAD_REQUEST, "invalid_argument", String.valueOf(failure.getMessage()));
    }
    return createEndpoint(node -> PendingWorkEndpoint.discardEntry(node, scheduler, request));
  }

  private Route routeRolloutGate(String query) {
    GateQuery gateQuery;
    try {
      gateQuery = GateQueryParser.parseQuery(query);
    } catch (IllegalArgumentException _) {
      return new Problem(
          HttpResponseStatus.BAD_REQUEST,
          "invalid_argument",
          "The query is '%s', expected %s".formatted(query, GateQueryParser.SYNTAX));
    }
    return createEndpoint(
        node -> node.checkRolloutGate(gateQuery).thenApply(AdminApi::describeGate));
  }

  private Route.Endpoint createEndpoint(
      Function<Node, CompletableFuture<FullHttpResponse>> handler) {
    return _ ->
        nodeFuture.isDone()
            ? handler.apply(nodeFuture.resultNow())
            : completedFuture(describeNotReady("starting"));
  }

  private CompletableFuture<FullHttpResponse> scrapeMetrics(Node node) {
    NodeReport report = node.getReport();
    return scheduler.compute(() -> createOk(PROMETHEUS_TEXT, metricsFormatter.apply(report)));
  }

  private CompletableFuture<FullHttpResponse> describeNode(Node node) {
    NodeReport report = node.getReport();
    return scheduler.compute(() -> createOk("application/json", encodeReport(report)));
  }

  private CompletableFuture<FullHttpResponse> encodeFleet(List<NodeDescription> nodes) {
    return nodes.isEmpty()
        ? completedFuture(describeNotReady(nodeFuture.resultNow().getReport().state()))
        : scheduler.compute(() -> createOk("application/json", FleetJson.encodeFleet(nodes)));
  }

  private static String encodeReport(NodeReport report) {
    ObjectNode json = JsonMapper.shared().valueToTree(report);
    return json.put("ownedShardCount", report.ownedShards().size()).toString();
  }

  private static FullHttpResponse describeGate(GateDecision decision) {
    List<String> reasons = decision.reasons();
    if (reasons.isEmpty()) {
      return createOk("application/json", "{\"open\":true,\"reasons\":[]}");
    }
    return new Problem(
            HttpResponseStatus.SERVICE_UNAVAILABLE, "gate_closed", String.join("; ", reasons))
        .toResponse(json -> {
          json.writeBooleanProperty("open", false).writeArrayPropertyStart("reasons");
          reasons.forEach(json::writeString);
          json.writeEndArray().writeArrayPropertyStart("regressions");
          decision.regressions().forEach(json::writeString);
          json.writeEndArray();
        });
  }

  private static FullHttpResponse describeNotReady(String state) {
    return ReadinessEndpoint.describeNotReady(state).toResponse();
  }

  private static FullHttpResponse createOk(String contentType, String body) {
    return Responses.create(
        HttpResponseStatus.OK, contentType, Unpooled.wrappedBuffer(body.getBytes(UTF_8)));
  }
}
