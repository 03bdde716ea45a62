package io.cellfleet.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Splitter;
import com.google.common.base.Suppliers;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.cellfleet.core.Node;
import io.cellfleet.core.cell.routing.ClientRequest;
import io.cellfleet.core.proto.CellReply;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.spi.Scheduler;
import io.cellfleet.executor.Application;
import io.cellfleet.executor.CellMethod;
import io.cellfleet.executor.MethodKind;
import io.cellfleet.executor.Names;
import io.cellfleet.executor.RequestLimits;
import io.cellfleet.executor.codec.DecimalQuoter;
import io.cellfleet.executor.codec.PercentEncoding;
import io.cellfleet.server.trace.RequestTracer;
import io.cellfleet.server.trace.TraceParent;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.AsciiString;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * Translates {@code /v1/cells/{type}/{id}/{method}} to and from the node's messages, and tells
 * clients which methods and owners exist.
 */
public final class CellApi implements HttpApi {
  private static final String PATH_PREFIX = "/v1/cells/";

  /** The routes without nodes, for a client behind a proxy that passes only the cells' prefix. */
  private static final String FLEET_PATH = PATH_PREFIX + "fleet";

  private static final Splitter PARAMETER_SPLITTER = Splitter.on('&');
  private static final Splitter SEGMENT_SPLITTER = Splitter.on('/');

  private static final int MAX_IDEMPOTENCY_KEY_BYTES = RequestLimits.MAX_IDEMPOTENCY_KEY_BYTES;

  private static final AsciiString IDEMPOTENCY_KEY = AsciiString.cached("Idempotency-Key");
  private static final AsciiString TRACEPARENT = AsciiString.cached("traceparent");
  private static final AsciiString SERVER_TIMING = AsciiString.cached("Server-Timing");
  private static final AsciiString CELL_VERSION = AsciiString.cached("Cell-Version");
  private static final AsciiString CELL_GENERATION = AsciiString.cached("Cell-Generation");
  private static final AsciiString CELL_OWNER = AsciiString.cached("Cell-Owner");
  private static final AsciiString CELL_HANDOFF = AsciiString.cached("Cell-Handoff");
  private static final AsciiString CELL_FLEET = AsciiString.cached("Cell-Fleet");
  private static final AsciiString CELL_DEADLINE = AsciiString.cached("Cell-Deadline");
  private static final AsciiString CELL_DECIMALS = AsciiString.cached("Cell-Decimals");
  private static final AsciiString IDEMPOTENT_REPLAYED = AsciiString.cached("Idempotent-Replayed");
  private static final AsciiString REJECTION_RECORDED =
      AsciiString.cached("Cell-Rejection-Recorded");

  private static final Problem COMMAND_WITH_QUERY_STRING =
      new Problem(
          HttpResponseStatus.BAD_REQUEST,
          "invalid_argument",
          "Expected a command's argument in the JSON body, got a query string");
  private static final Problem QUERY_WITH_BODY =
      new Problem(
          HttpResponseStatus.BAD_REQUEST,
          "invalid_argument",
          "Expected a query's argument in the query string, got a body");
  private static final Problem INVALID_DEADLINE =
      new Problem(
          HttpResponseStatus.BAD_REQUEST,
          "invalid_deadline",
          "Expected one Cell-Deadline, a positive number of seconds since 1970");
  private static final Problem INVALID_DECIMAL_FORMAT =
      new Problem(
          HttpResponseStatus.BAD_REQUEST,
          "invalid_decimal_format",
          "Expected the value 'string' in the header Cell-Decimals");

  private static final Problem STARTING =
      new Problem(HttpResponseStatus.SERVICE_UNAVAILABLE, "not_ready", "The node is starting");
  private static final Problem WRONG_FLEET =
      new Problem(
          HttpResponseStatus.MISDIRECTED_REQUEST,
          "wrong_fleet",
          "The Cell-Fleet header names another fleet, or this fleet before a restart of all its nodes");

  private final Node node;
  private final Application application;
  private final Supplier<byte[]> openApiJson;
  private final Scheduler scheduler;
  private final BearerToken token;
  private final RequestTracer tracer;

  public CellApi(
      Node node,
      Application application,
      Scheduler scheduler,
      BearerToken token,
      RequestTracer tracer) {
    this.node = node;
    this.application = application;
    this.openApiJson = Suppliers.memoize(() -> OpenApiDocument.encodeDocument(application));
    this.scheduler = scheduler;
    this.token = token;
    this.tracer = tracer;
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
    Optional<Problem> refusal = token.findRefusal(request, /* trustedOrigins= */ List.of());
    if (refusal.isPresent()) {
      return refusal.get();
    }

    if (target.path().equals("/v1/ping")) {
      return routeGet(request, target, new Route.Ping("{}"));
    }
    if (target.path().equals("/v1/routes") || target.path().equals(FLEET_PATH)) {
      return routeGet(request, target, (Route.Endpoint) _ -> listRoutes(target));
    }
    if (target.path().equals("/v1/openapi.json")) {
      return routeGet(request, target, (Route.Endpoint) _ -> encodeInBackground(openApiJson));
    }
    return routeCell(request, target);
  }

  /** HEAD is served as GET, whose body the connection then omits. */
  private static HttpMethod getRoutedMethod(HttpRequest request) {
    return request.method().equals(HttpMethod.HEAD) ? HttpMethod.GET : request.method();
  }

  private static Route routeGet(HttpRequest request, RequestTarget target, Route route) {
    return getRoutedMethod(request).equals(HttpMethod.GET)
        ? route
        : Problem.forWrongMethod(target.path(), request.method(), HttpMethod.GET);
  }

  private CompletableFuture<FullHttpResponse> listRoutes(RequestTarget target) {
    boolean listsNodes = !target.path().equals(FLEET_PATH);
    return node.isSuccessorOf(
            getParameter(target, "previousFleetId"), getParameter(target, "previousLeaseVersion"))
        .thenCompose(isSuccessor -> encodeRoutes(isSuccessor, listsNodes));
  }

  /** Returns the value without percent-decoding, or an empty string if it is absent. */
  private static String getParameter(RequestTarget target, String name) {
    return PARAMETER_SPLITTER
        .splitToStream(target.query())
        .filter(parameter -> parameter.startsWith(name + "="))
        .map(parameter -> parameter.substring(name.length() + 1))
        .findFirst()
        .orElse("");
  }

  private CompletableFuture<FullHttpResponse> encodeRoutes(
      boolean isSuccessor, boolean listsNodes) {
    record NodeRoutes(String nodeId, String url, List<String> shards) {}
    record Routes(
        String fleetId,
        boolean isSuccessor,
        boolean hasLiveLease,
        String leaseVersion,
        boolean hasOlderNodes,
        long dateSeconds,
        List<NodeRoutes> nodes) {}
    List<NodeRoutes> nodes =
        node.listRoutes().stream()
            .filter(_ -> listsNodes)
            .map(owner -> new NodeRoutes(owner.nodeId(), owner.cellUrl(), owner.shards()))
            .toList();
    var routes =
        new Routes(
            node.getFleetId(),
            isSuccessor,
            node.hasLiveLease(),
            node.getLeaseVersion(),
            node.hasOlderRevision(),
            node.getDateSeconds(),
            nodes);
    return encodeInBackground(() -> JsonMapper.shared().writeValueAsBytes(routes));
  }

  private CompletableFuture<FullHttpResponse> encodeInBackground(Supplier<byte[]> json) {
    return scheduler.compute(
        () -> Responses.createJson(HttpResponseStatus.OK, Unpooled.wrappedBuffer(json.get())));
  }

  private Route routeCell(HttpRequest request, RequestTarget target) {
    List<String> segments =
        target.path().startsWith(PATH_PREFIX)
            ? SEGMENT_SPLITTER.splitToList(target.path().substring(PATH_PREFIX.length()))
            : List.of();
    if (segments.size() != 3) {
      return new Problem(
          HttpResponseStatus.NOT_FOUND,
          "unknown_route",
          "Expected the path /v1/cells/{type}/{id}/{method}, got '%s'".formatted(target.path()));
    }
    CellRequest.Builder cellRequest = CellRequest.newBuilder();
    try {
      cellRequest
          .setType(PercentEncoding.decodeSegment(segments.get(0)))
          .setId(PercentEncoding.decodeSegment(segments.get(1)))
          .setMethod(PercentEncoding.decodeSegment(segments.get(2)));
    } catch (IllegalArgumentException e) {
      return new Problem(
          HttpResponseStatus.BAD_REQUEST,
          "invalid_path",
          "Expected a path of percent-encoded UTF-8: " + e.getMessage());
    }
    try {
      Names.checkId("cell id", cellRequest.getId());
    } catch (IllegalArgumentException e) {
      return new Problem(
          HttpResponseStatus.BAD_REQUEST, "invalid_id", String.valueOf(e.getMessage()));
    }
    TraceParent.parseTraceId(request.headers().getAll(TRACEPARENT))
        .ifPresent(cellRequest::setTraceId);
    return routeMethod(request, cellRequest, target.query());
  }

  private Route routeMethod(HttpRequest request, CellRequest.Builder cellRequest, String query) {
    String type = cellRequest.getType();
    String method = cellRequest.getMethod();
    Optional<CellMethod> target = application.findMethod(type, method);
    Optional<MethodKind> kind = target.map(CellMethod::getKind);
    if (kind.isEmpty() || kind.get() == MethodKind.HANDLER) {
      return refuseMethod(
          cellRequest,
          () -> describeUnknownMethod(type, method, kind.isEmpty() && mayPeerHaveOtherMethods()));
    }
    boolean isCommand = kind.get() == MethodKind.COMMAND;
    HttpMethod allowed = isCommand ? HttpMethod.POST : HttpMethod.GET;
    if (!getRoutedMethod(request).equals(allowed)) {
      Problem problem = Problem.forWrongMethod(type + "." + method, request.method(), allowed);
      return refuseMethod(cellRequest, () -> problem);
    }
    String decimalFormat = request.headers().get(CELL_DECIMALS);
    if (decimalFormat != null && !decimalFormat.equals("string")) {
      return INVALID_DECIMAL_FORMAT;
    }
    DecimalQuoter quoter =
        decimalFormat == null
            ? null
            : DecimalQuoter.findQuoter(target.orElseThrow().getResultType()).orElse(null);
    if (isCommand) {
      return query.isEmpty()
          ? routeCommand(request, cellRequest, quoter)
          : COMMAND_WITH_QUERY_STRING;
    }
    return new Route.MethodCall(
        type,
        method,
        body ->
            body.isEmpty()
                ? prepareCellCall(
                    cellRequest, ByteString.copyFrom(query, ISO_8859_1), Long.MAX_VALUE, quoter)
                : new Call(
                    /* needsAdmission= */ false,
                    _ ->
                        CompletableFuture.completedFuture(
                            new Call.Result(0, QUERY_WITH_BODY::toResponse))));
  }

  private Route.Endpoint refuseMethod(CellRequest.Builder cellRequest, Supplier<Problem> problem) {
    return _ -> {
      node.recordRefusedMethod(cellRequest.build());
      return CompletableFuture.completedFuture(problem.get().toResponse());
    };
  }

  /** A node without a live lease does not know its peers. */
  private boolean mayPeerHaveOtherMethods() {
    return !node.hasLiveLease() || node.hasMixedAppVersions();
  }

  private Problem describeUnknownMethod(String type, String method, boolean retryable) {
    String detail = application.describeUnknownMethod(type, method);
    return retryable
        ? new Problem(
            HttpResponseStatus.SERVICE_UNAVAILABLE,
            "method_unavailable",
            detail + ". Other nodes may run another version")
        : new Problem(HttpResponseStatus.NOT_FOUND, "unknown_method", detail);
  }

  private Route routeCommand(
      HttpRequest request, CellRequest.Builder cellRequest, @Nullable DecimalQuoter quoter) {
    List<String> keys = request.headers().getAll(IDEMPOTENCY_KEY);
    if (!keys.isEmpty()) {
      String key = keys.getFirst();
      if (keys.size() > 1 || key.isEmpty() || key.length() > MAX_IDEMPOTENCY_KEY_BYTES) {
        return new Problem(
            HttpResponseStatus.BAD_REQUEST,
            "invalid_idempotency_key",
            "Expected one Idempotency-Key of 1 to %d bytes, got %d, the first of %d bytes"
                .formatted(MAX_IDEMPOTENCY_KEY_BYTES, keys.size(), key.length()));
      }
      cellRequest.setIdempotencyKey(key);
    }
    List<String> deadlines = request.headers().getAll(CELL_DEADLINE);
    Long deadlineDateSeconds =
        deadlines.isEmpty() ? Long.valueOf(Long.MAX_VALUE) : Longs.tryParse(deadlines.getFirst());
    if (deadlines.size() > 1 || deadlineDateSeconds == null || deadlineDateSeconds <= 0) {
      return INVALID_DEADLINE;
    }
    return new Route.MethodCall(
        cellRequest.getType(),
        cellRequest.getMethod(),
        body -> prepareCellCall(cellRequest.setCommand(true), body, deadlineDateSeconds, quoter));
  }

  private Call prepareCellCall(
      CellRequest.Builder cellRequest,
      ByteString argument,
      long maxDeadlineDateSeconds,
      @Nullable DecimalQuoter quoter) {
    var request =
        ClientRequest.of(cellRequest.setArgument(argument).build())
            .withMaxDeadline(maxDeadlineDateSeconds);
    return new Call(
        /* needsAdmission= */ true,
        waitedNanos -> {
          long startNanos = System.nanoTime() - waitedNanos;
          return node.handleClientRequest(request, waitedNanos)
              .thenApply(response ->
                  new Call.Result(
                      response.outcome().getReply().getBody().size(),
                      () ->
                          encodeTracedResponse(
                              request.request(),
                              quoteDecimals(response.toCellResponse(), quoter),
                              startNanos)));
        });
  }

  /** The owner and its idempotency records have only the form with numbers. */
  private static CellResponse quoteDecimals(CellResponse response, @Nullable DecimalQuoter quoter) {
    CellReply reply = response.getReply();
    if (quoter == null || !response.hasReply() || reply.getRejected()) {
      return response;
    }
    return response.toBuilder()
        .setReply(reply.toBuilder().setBody(quoter.quoteDecimals(reply.getBody())))
        .build();
  }

  private FullHttpResponse encodeTracedResponse(
      CellRequest request, CellResponse cellResponse, long startNanos) {
    FullHttpResponse response = encodeResponse(cellResponse);
    tracer
        .finishRequest(request, cellResponse, startNanos, System.nanoTime())
        .ifPresent(timing -> response.headers().add(SERVER_TIMING, timing));
    return response;
  }

  private static FullHttpResponse encodeResponse(CellResponse cellResponse) {
    FullHttpResponse response =
        cellResponse.hasReply()
            ? encodeReply(cellResponse.getReply())
            : Problem.fromCellError(cellResponse.getError()).toResponse();
    if (cellResponse.getMetHandoff()) {
      response.headers().add(CELL_HANDOFF, "true");
    }
    return response;
  }

  private static FullHttpResponse encodeReply(CellReply reply) {
    FullHttpResponse response =
        Responses.createJson(
            reply.getRejected() ? HttpResponseStatus.CONFLICT : HttpResponseStatus.OK,
            Unpooled.wrappedBuffer(
                reply.getBody().asReadOnlyByteBufferList().toArray(ByteBuffer[]::new)));
    response
        .headers()
        .add(CELL_VERSION, Long.toString(reply.getVersion()))
        .add(CELL_GENERATION, Long.toString(reply.getGeneration()))
        .add(CELL_OWNER, reply.getOwnerNodeId());
    if (reply.getReplayed()) {
      response.headers().add(IDEMPOTENT_REPLAYED, "true");
    }
    if (reply.getRejected() && reply.getRecorded()) {
      response.headers().add(REJECTION_RECORDED, "true");
    }
    return response;
  }
}
