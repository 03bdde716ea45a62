package io.cellfleet.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.cellfleet.core.Node;
import io.cellfleet.core.base.tenant.Tenants;
import io.cellfleet.core.cell.routing.ClientRequest;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.executor.Application;
import io.cellfleet.executor.CellMethod;
import io.cellfleet.executor.MethodKind;
import io.cellfleet.executor.Names;
import io.cellfleet.executor.Principals;
import io.cellfleet.executor.RequestLimits;
import io.cellfleet.executor.codec.DecimalQuoter;
import io.cellfleet.executor.codec.PercentEncoding;
import io.cellfleet.server.trace.TraceParent;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.AsciiString;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/** Translates {@code /v1/cells/{type}/{id}/{method}} and its headers to a request for the node. */
final class MethodRouter {
  static final String PATH_PREFIX = "/v1/cells/";

  private static final Splitter SEGMENT_SPLITTER = Splitter.on('/');

  private static final int MAX_IDEMPOTENCY_KEY_BYTES = RequestLimits.MAX_IDEMPOTENCY_KEY_BYTES;

  private static final AsciiString IDEMPOTENCY_KEY = AsciiString.cached("Idempotency-Key");
  private static final AsciiString TRACEPARENT = AsciiString.cached("traceparent");
  private static final AsciiString CELL_DEADLINE = AsciiString.cached("Cell-Deadline");
  private static final AsciiString CELL_DECIMALS = AsciiString.cached("Cell-Decimals");

  private static final Problem COMMAND_WITH_QUERY_STRING =
      new Problem(
          HttpResponseStatus.BAD_REQUEST,
          "invalid_argument",
          "Expected a command's argument in the JSON body, got a query string");
  private static final Problem MISSING_GRANT =
      new Problem(
          HttpResponseStatus.FORBIDDEN,
          "not_granted",
          "The token has no grant for this path; expected /v1/cells/{type}/{id}/{method} of one of its grants");

  static final Problem QUERY_WITH_BODY =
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

  private static final Problem INVALID_NULL_FORMAT =
      new Problem(
          HttpResponseStatus.BAD_REQUEST,
          "invalid_null_format",
          "Expected the value 'explicit' in the header Cell-Nulls");

  private final Application application;
  private final CellCalls calls;
  private final Tenants tenants;
  private final EventStreams streams;
  private final MethodRefusals refusals;

  MethodRouter(
      Node node, Application application, CellCalls calls, Tenants tenants, EventStreams streams) {
    this.tenants = tenants;
    this.streams = streams;

    this.application = application;
    this.calls = calls;
    this.refusals = new MethodRefusals(node, application, calls);
  }

  /** HEAD is served as GET, whose body the connection then omits. */
  static HttpMethod getRoutedMethod(HttpRequest request) {
    return request.method().equals(HttpMethod.HEAD) ? HttpMethod.GET : request.method();
  }

  Route routeCell(HttpRequest request, RequestTarget target) {
    List<String> segments =
        target.path().startsWith(PATH_PREFIX)
            ? SEGMENT_SPLITTER.splitToList(target.path().substring(PATH_PREFIX.length()))
            : List.of();
    if (segments.size() != 3) {
      return request instanceof ScopedRequest
          ? MISSING_GRANT
          : new Problem(
              HttpResponseStatus.NOT_FOUND,
              "unknown_route",
              "Expected the path /v1/cells/{type}/{id}/{method}, got '%s'"
                  .formatted(target.path()));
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
    if (request instanceof ScopedRequest scoped
        && !scoped.permitsCall(
            cellRequest.getType(), cellRequest.getId(), cellRequest.getMethod())) {
      return MISSING_GRANT;
    }
    TraceParent.parseTraceId(request.headers().getAll(TRACEPARENT))
        .ifPresent(traceId -> {
          cellRequest.setTraceId(traceId);
          if (application.getTracer().isEnabled()) {
            cellRequest.setTraceParent(request.headers().get(TRACEPARENT));
          }
        });
    return routeMethod(request, cellRequest, target.query());
  }

  private Route routeMethod(HttpRequest request, CellRequest.Builder cellRequest, String query) {
    cellRequest.setTenantHash(tenants.computeDeclaredHash(cellRequest.getId()));
    String type = cellRequest.getType();
    String method = cellRequest.getMethod();
    cellRequest.setCommand(request.method().equals(HttpMethod.POST));
    CellMethod target = application.findMethod(type, method).orElse(null);
    if (target == null || target.getKind() == MethodKind.HANDLER) {
      return refuseMethod(
          request,
          cellRequest,
          query,
          refusals.describeUnknownMethod(type, method, /* isHandler= */ target != null));
    }
    HttpMethod allowed = target.getKind() == MethodKind.COMMAND ? HttpMethod.POST : HttpMethod.GET;
    if (!getRoutedMethod(request).equals(allowed)) {
      Problem problem = Problem.forWrongMethod(type + "." + method, request.method(), allowed);
      return refuseMethod(request, cellRequest, query, () -> problem);
    }
    Optional<Problem> problem = parseOptions(request.headers(), cellRequest);
    if (problem.isPresent()) {
      return problem.get();
    }
    DecimalQuoter quoter = DecimalQuoter.findQuoter(target.getResultType()).orElse(null);
    if (cellRequest.getCommand()) {
      return query.isEmpty()
          ? routeCommand(
              request,
              cellRequest,
              deadline ->
                  new Route.MethodCall(
                      type, method, body -> calls.prepareCall(cellRequest, body, deadline, quoter)))
          : COMMAND_WITH_QUERY_STRING;
    }
    if (EventStreamRoute.isRequested(request)) {
      return routeSubscription(request, cellRequest, query);
    }
    addPrincipal(request, cellRequest);
    return new Route.MethodCall(
        type,
        method,
        body ->
            body.isEmpty()
                ? calls.prepareCall(
                    cellRequest, ByteString.copyFrom(query, ISO_8859_1), Long.MAX_VALUE, quoter)
                : new Call(
                    /* needsAdmission= */ false,
                    _ ->
                        CompletableFuture.completedFuture(
                            new Call.Result(0, QUERY_WITH_BODY::toResponse))));
  }

  /** Subscribers share the query, so it has neither a trace nor a principal. */
  private Route routeSubscription(
      HttpRequest request, CellRequest.Builder cellRequest, String query) {
    cellRequest
        .clearTraceId()
        .clearTraceParent()
        .setSubscribed(true)
        .setArgument(ByteString.copyFrom(query, ISO_8859_1));
    return new EventStreamRoute(
        streams,
        ClientRequest.of(cellRequest.build()),
        request instanceof ScopedRequest scoped ? scoped.createAuthorization() : null);
  }

  /** Call it after setting the idempotency key. */
  private static void addPrincipal(HttpRequest request, CellRequest.Builder cellRequest) {
    if (request instanceof ScopedRequest scoped) {
      Principals.addPrincipal(cellRequest, scoped.getClaims().principal());
    }
  }

  private Route refuseMethod(
      HttpRequest request,
      CellRequest.Builder cellRequest,
      String query,
      Supplier<Problem> problem) {
    // No application version could run any other request as a keyed command.
    boolean mayRunElsewhere =
        cellRequest.getCommand()
            && request.headers().contains(IDEMPOTENCY_KEY)
            && query.isEmpty()
            && Names.isValidName(cellRequest.getType())
            && Names.isValidName(cellRequest.getMethod())
            && parseOptions(request.headers(), cellRequest).isEmpty();
    return mayRunElsewhere
        ? routeCommand(
            request,
            cellRequest,
            deadline -> refusals.refuseKeyedCommand(cellRequest, deadline, problem))
        : refusals.refuseRequest(cellRequest, problem);
  }

  /** Sets the result's format and the precondition, or returns why {@code headers} are invalid. */
  private static Optional<Problem> parseOptions(
      HttpHeaders headers, CellRequest.Builder cellRequest) {
    String decimalFormat = headers.get(CELL_DECIMALS);
    if (decimalFormat != null && !decimalFormat.equals("string")) {
      return Optional.of(INVALID_DECIMAL_FORMAT);
    }
    String nullFormat = headers.get(CellCalls.CELL_NULLS);
    if (nullFormat != null && !nullFormat.equals(CellCalls.EXPLICIT_NULLS)) {
      return Optional.of(INVALID_NULL_FORMAT);
    }
    cellRequest.setQuoteDecimals(decimalFormat != null).setExplicitNulls(nullFormat != null);
    return PreconditionHeaders.parseHeaders(headers, cellRequest);
  }

  /** Sets the idempotency key, and passes the deadline in seconds to {@code routeFactory}. */
  private static Route routeCommand(
      HttpRequest request, CellRequest.Builder cellRequest, LongFunction<Route> routeFactory) {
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
    addPrincipal(request, cellRequest);
    List<String> deadlines = request.headers().getAll(CELL_DEADLINE);
    Long deadlineDateSeconds =
        deadlines.isEmpty() ? Long.valueOf(Long.MAX_VALUE) : Longs.tryParse(deadlines.getFirst());
    if (deadlines.size() > 1 || deadlineDateSeconds == null || deadlineDateSeconds <= 0) {
      return INVALID_DEADLINE;
    }
    return routeFactory.apply(deadlineDateSeconds);
  }
}
