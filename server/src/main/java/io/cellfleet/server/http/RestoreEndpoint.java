package io.cellfleet.server.http;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.InvalidProtocolBufferException;
import io.cellfleet.core.Node;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.cell.execution.CellErrors;
import io.cellfleet.core.cell.routing.ClientRequest;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.RecordedSchema;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** The admin routes that {@code cellfleet restore} calls. */
final class RestoreEndpoint {
  /** Replaces one cell's application state with the request's body. */
  static final String PATH = "/v1/restore";

  /** Checks the backup's schema, and returns a date that the store has just reported. */
  static final String SCHEMA_PATH = PATH + "/schema";

  /** Returns the store's date, from which the deadlines are computed. */
  static final String DATE_PATH = PATH + "/date";

  private RestoreEndpoint() {}

  static Route findRoute(Future<Node> nodeFuture, String path, HttpRequest request) {
    if (!nodeFuture.isDone() || nodeFuture.resultNow().getLeaseVersion().isEmpty()) {
      return new Problem(
          HttpResponseStatus.SERVICE_UNAVAILABLE, "not_ready", "The node is joining the fleet");
    }
    Node node = nodeFuture.resultNow();
    try {
      Map<String, List<String>> parameters = new QueryStringDecoder(request.uri()).parameters();
      return switch (path) {
        case DATE_PATH -> (Route.Endpoint) _ -> completedFuture(encodeDate(node));
        case SCHEMA_PATH -> routeSchema(node, parseDryRun(parameters));
        default -> routeCell(node, parameters, request);
      };
    } catch (IllegalArgumentException failure) {
      return describeInvalidRequest(failure);
    }
  }

  /**
   * Requires {@code Idempotency-Key} and a deadline, since a repeated or delayed restore would undo
   * the writes in between.
   */
  private static Route.Endpoint routeCell(
      Node node, Map<String, List<String>> parameters, HttpRequest request) {
    CellRequest.Builder cellRequest =
        CellRequest.newBuilder()
            .setRestore(true)
            .setType(requireValue("type", parameters.get("type")))
            .setId(requireValue("id", parameters.get("id")))
            .setCommand(!parseDryRun(parameters))
            .setIdempotencyKey(
                requireValue("Idempotency-Key", request.headers().getAll("Idempotency-Key")));
    checkArgument(
        parameters.containsKey("deadline"),
        "it has no deadline; run the cellfleet command of this node's release");
    long deadlineDateSeconds = Long.parseLong(requireValue("deadline", parameters.get("deadline")));
    return body ->
        node.handleClientRequest(
                ClientRequest.of(cellRequest.setArgument(body).build())
                    .withMaxDeadline(deadlineDateSeconds),
                /* waitedNanos= */ 0)
            .thenApply(response -> encodeResponse(response.outcome()));
  }

  private static Route.Endpoint routeSchema(Node node, boolean dryRun) {
    return body -> {
      try {
        return node.importSchema(RecordedSchema.parseFrom(body), dryRun)
            .thenApply(_ -> encodeDate(node))
            .exceptionallyCompose(RestoreEndpoint::encodeSchemaFailure);
      } catch (InvalidProtocolBufferException failure) {
        return completedFuture(describeInvalidRequest(failure).toResponse());
      }
    };
  }

  private static CompletableFuture<FullHttpResponse> encodeSchemaFailure(Throwable failure) {
    return switch (Futures.unwrapFailure(failure)) {
      case IllegalArgumentException mismatch ->
          completedFuture(
              new Problem(
                      HttpResponseStatus.CONFLICT,
                      "schema_mismatch",
                      "This fleet cannot read the backup. " + mismatch.getMessage())
                  .toResponse());
      case CorruptObjectException corruption ->
          completedFuture(encodeResponse(CellErrors.buildCorruptionResponse(corruption)));
      default -> CompletableFuture.failedFuture(failure);
    };
  }

  private static Problem describeInvalidRequest(Exception failure) {
    return new Problem(
        HttpResponseStatus.BAD_REQUEST,
        "invalid_argument",
        "Invalid restore request: " + failure.getMessage());
  }

  private static boolean parseDryRun(Map<String, List<String>> parameters) {
    String dryRun = requireValue("dryRun", parameters.get("dryRun"));
    checkArgument(dryRun.matches("true|false"), "dryRun is '%s', expected true or false", dryRun);
    return dryRun.equals("true");
  }

  private static FullHttpResponse encodeDate(Node node) {
    return encodeJson("{\"dateSeconds\":%s}".formatted(node.getDateSeconds()));
  }

  private static FullHttpResponse encodeResponse(CellResponse response) {
    if (!response.hasReply()) {
      return Problem.fromCellError(response.getError()).toResponse();
    }
    return encodeJson(
        "{\"changedKeyCount\":%s}".formatted(response.getReply().getBody().toStringUtf8()));
  }

  private static FullHttpResponse encodeJson(String json) {
    return Responses.create(
        HttpResponseStatus.OK,
        "application/json",
        Unpooled.copiedBuffer(json, StandardCharsets.UTF_8));
  }

  private static String requireValue(String name, @Nullable List<String> values) {
    if (values == null || values.size() != 1 || values.getFirst().isEmpty()) {
      throw new IllegalArgumentException("expected one nonempty value of " + name);
    }
    return values.getFirst();
  }
}
