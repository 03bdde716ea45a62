package io.cellfleet.server.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.cellfleet.core.Node;
import io.cellfleet.core.cell.routing.ClientRequest;
import io.cellfleet.core.proto.CellReply;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.executor.CallTracer;
import io.cellfleet.executor.codec.DecimalQuoter;
import io.cellfleet.server.trace.RequestTracer;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.AsciiString;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes a parsed request to the node, and completes its response with decimals and timing. */
final class CellCalls {
  static final AsciiString CELL_NULLS = AsciiString.cached("Cell-Nulls");
  static final String EXPLICIT_NULLS = "explicit";

  private static final AsciiString SERVER_TIMING = AsciiString.cached("Server-Timing");

  private static final Problem PRECONDITION_UNAVAILABLE =
      new Problem(
          HttpResponseStatus.SERVICE_UNAVAILABLE,
          "feature_unavailable",
          "If-Match and If-None-Match need a finalized cluster version, because a node of the previous release would ignore them");

  private static final Problem PRINCIPAL_UNAVAILABLE =
      new Problem(
          HttpResponseStatus.SERVICE_UNAVAILABLE,
          "feature_unavailable",
          "Scoped tokens need a finalized cluster version, because a node of the previous release would ignore the principal");

  private final Node node;
  private final RequestTracer tracer;
  private final CallTracer callTracer;

  CellCalls(Node node, RequestTracer tracer, CallTracer callTracer) {
    this.node = node;
    this.tracer = tracer;
    this.callTracer = callTracer;
  }

  Call prepareCall(
      CellRequest.Builder cellRequest,
      ByteString argument,
      long maxDeadlineDateSeconds,
      @Nullable DecimalQuoter quoter) {
    Consumer<CellResponse> spanFinisher = callTracer.startRequest(cellRequest);
    var request =
        ClientRequest.of(cellRequest.setArgument(argument).build())
            .withMaxDeadline(maxDeadlineDateSeconds);
    return new Call(
        /* needsAdmission= */ true,
        request.tenantHash(),
        waitedNanos -> {
          // An owner of 0.3.0 ignores a precondition and a request for explicit nulls.
          boolean isFinalized = node.isFinalized();
          if (request.request().hasPrecondition() && !isFinalized) {
            return completedFuture(new Call.Result(0, PRECONDITION_UNAVAILABLE::toResponse));
          }
          if (request.request().hasPrincipal() && !isFinalized) {
            return completedFuture(new Call.Result(0, PRINCIPAL_UNAVAILABLE::toResponse));
          }
          long startNanos = System.nanoTime() - waitedNanos;
          return node.handleClientRequest(request, waitedNanos)
              .thenApply(response -> {
                CellReply reply = response.outcome().getReply();
                DecimalQuoter converter =
                    response.outcome().hasReply()
                            && needsConversion(request.request(), reply, isFinalized)
                        ? quoter
                        : null;
                return new Call.Result(
                    // A conversion copies the body.
                    reply.getBody().size() * (converter == null ? 1 : 2),
                    () ->
                        encodeTracedResponse(
                            request.request(),
                            convertDecimals(
                                request.request(), response.toCellResponse(), converter),
                            isFinalized,
                            startNanos,
                            spanFinisher));
              });
        });
  }

  /**
   * A replay has the form of the first attempt. An owner of 0.3.0 quotes no decimal, but a
   * finalized fleet has no such owner.
   */
  private static boolean needsConversion(
      CellRequest request, CellReply reply, boolean isFinalized) {
    return !reply.getRejected()
        && (reply.getReplayed() || (request.getQuoteDecimals() && !isFinalized));
  }

  private static CellResponse convertDecimals(
      CellRequest request, CellResponse response, @Nullable DecimalQuoter quoter) {
    if (quoter == null) {
      return response;
    }
    CellReply reply = response.getReply();
    ByteString body =
        request.getQuoteDecimals()
            ? quoter.quoteDecimals(reply.getBody())
            : quoter.unquoteDecimals(reply.getBody());
    return response.toBuilder().setReply(reply.toBuilder().setBody(body)).build();
  }

  private FullHttpResponse encodeTracedResponse(
      CellRequest request,
      CellResponse cellResponse,
      boolean isFinalized,
      long startNanos,
      Consumer<CellResponse> spanFinisher) {
    spanFinisher.accept(cellResponse);
    FullHttpResponse response = CellResponses.encodeResponse(cellResponse);
    if (request.getExplicitNulls() && isFinalized) {
      response.headers().add(CELL_NULLS, EXPLICIT_NULLS);
    }
    tracer
        .finishRequest(request, cellResponse, startNanos, System.nanoTime())
        .ifPresent(timing -> response.headers().add(SERVER_TIMING, timing));
    return response;
  }
}
