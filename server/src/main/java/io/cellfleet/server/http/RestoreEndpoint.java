package io.cellfleet.server.http;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.cellfleet.core.Node;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.cell.execution.CellErrors;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.RecordedSchema;
import io.cellfleet.core.proto.RestoreBatch;
import io.cellfleet.core.proto.RestoreBatchResponse;
import io.cellfleet.core.proto.RestoreRecord;
import io.cellfleet.core.proto.RestoreRecordUpdate;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import tools.jackson.databind.json.JsonMapper;

/**
 * The admin routes that {@code cellfleet restore} calls. A request's body is a Protocol Buffers
 * message, and a response is a JSON object that holds such messages in Base64.
 */
final class RestoreEndpoint {
  /** Sends the requests of a {@link RestoreBatch} to their cells. */
  static final String PATH = "/v1/restore";

  /** Checks the backup's schema, and returns a date that the store has just reported. */
  static final String SCHEMA_PATH = PATH + "/schema";

  /** Returns the store's date, from which the deadlines are computed. */
  static final String DATE_PATH = PATH + "/date";

  /**
   * Returns the {@link RestoreRecord}, the node's lease version, the date of its bucket's origin,
   * and whether the cluster version is finalized.
   */
  static final String STATUS_PATH = PATH + "/status";

  /** Applies a {@link RestoreRecordUpdate}, and answers like {@link #STATUS_PATH}. */
  static final String RECORD_PATH = PATH + "/record";

  private static final int MAX_BATCH_REQUESTS = 1_024;

  private RestoreEndpoint() {}

  static Route findRoute(Future<Node> nodeFuture, RequestTarget target) {
    if (!nodeFuture.isDone() || nodeFuture.resultNow().getLeaseVersion().isEmpty()) {
      return new Problem(
          HttpResponseStatus.SERVICE_UNAVAILABLE, "not_ready", "The node is joining the fleet");
    }
    Node node = nodeFuture.resultNow();
    if (target.path().equals(SCHEMA_PATH)) {
      return routeSchema(node, target.query());
    }
    if (!target.query().isEmpty()) {
      return describeInvalidRequest(
          "it has a query; run the cellfleet command of this node's release");
    }
    return switch (target.path()) {
      case DATE_PATH -> (Route.Endpoint) _ -> completedFuture(encodeDate(node));
      case STATUS_PATH ->
          (Route.Endpoint) _ -> encodeStatus(node, node.getRestoreRecords().readRecord());
      case RECORD_PATH ->
          createEndpoint(
              RestoreRecordUpdate.parser(),
              update -> encodeStatus(node, node.getRestoreRecords().updateRecord(update)));
      default -> createEndpoint(RestoreBatch.parser(), batch -> sendBatch(node, batch));
    };
  }

  private static <T> Route.Endpoint createEndpoint(
      Parser<T> parser, Function<T, CompletableFuture<FullHttpResponse>> handler) {
    return body -> {
      try {
        return handler.apply(parseWithoutCopy(body, parser));
      } catch (InvalidProtocolBufferException | IllegalArgumentException failure) {
        return completedFuture(describeInvalidRequest(failure.toString()).toResponse());
      }
    };
  }

  private static <T> T parseWithoutCopy(ByteString body, Parser<T> parser)
      throws InvalidProtocolBufferException {
    CodedInputStream input = body.newCodedInput();
    input.enableAliasing(true);
    return parser.parseFrom(input);
  }

  private static CompletableFuture<FullHttpResponse> sendBatch(Node node, RestoreBatch batch) {
    checkArgument(
        batch.getRequestsCount() <= MAX_BATCH_REQUESTS,
        "the batch has %s requests, expected at most %s",
        batch.getRequestsCount(),
        MAX_BATCH_REQUESTS);
    batch.getRequestsList().forEach(request -> checkRequest(request, batch));
    long deadlineDateSeconds =
        batch.getDeadlineDateSeconds() == 0 ? Long.MAX_VALUE : batch.getDeadlineDateSeconds();
    return ReplacementGate.sendRequests(node, batch.getRequestsList(), deadlineDateSeconds)
        .thenApply(responses ->
            encodeJson(
                Map.of(
                    "responses",
                    RestoreBatchResponse.newBuilder()
                        .addAllResponses(responses)
                        .build()
                        .toByteArray())));
  }

  /** Without a lock, a repeated or delayed replacement would undo the writes in between. */
  private static void checkRequest(CellRequest request, RestoreBatch batch) {
    checkArgument(
        !request.getType().isEmpty() && !request.getId().isEmpty(), "a request names no cell");
    checkArgument(
        request.getRestore()
            ? request.getTriggerCase() == CellRequest.TriggerCase.TRIGGER_NOT_SET
            : request.hasRestoreStep() && request.getCommand(),
        "a request is neither a restore step nor a replacement");
    checkArgument(
        !(request.getRestore() && request.getCommand())
            || (!request.getIdempotencyKey().isEmpty() && batch.getDeadlineDateSeconds() > 0),
        "a replacement without a lock needs an idempotency key and a deadline");
  }

  private static Route routeSchema(Node node, String query) {
    if (!query.matches("dryRun=(true|false)")) {
      return describeInvalidRequest(
          "the query is '%s', expected dryRun=true or dryRun=false".formatted(query));
    }
    return createEndpoint(
        RecordedSchema.parser(),
        schema ->
            node.importSchema(schema, query.equals("dryRun=true"))
                .thenApply(_ -> encodeDate(node))
                .exceptionallyCompose(RestoreEndpoint::encodeSchemaFailure));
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
      case CorruptObjectException corruption -> encodeCorruption(corruption);
      default -> CompletableFuture.failedFuture(failure);
    };
  }

  private static CompletableFuture<FullHttpResponse> encodeStatus(
      Node node, CompletableFuture<RestoreRecord> record) {
    return CorruptObjectException.recoverWith(
        record.thenCombine(
            node.readOriginDateSeconds(),
            (stored, originDateSeconds) ->
                encodeJson(
                    Map.of(
                        "record",
                        stored.toByteArray(),
                        "finalized",
                        node.isFinalized(),
                        "leaseVersion",
                        node.getLeaseVersion(),
                        "originDateSeconds",
                        originDateSeconds))),
        RestoreEndpoint::encodeCorruption);
  }

  private static CompletableFuture<FullHttpResponse> encodeCorruption(
      CorruptObjectException corruption) {
    return completedFuture(
        Problem.fromCellError(CellErrors.buildCorruptionResponse(corruption).getError())
            .toResponse());
  }

  private static Problem describeInvalidRequest(String reason) {
    return new Problem(
        HttpResponseStatus.BAD_REQUEST, "invalid_argument", "Invalid restore request: " + reason);
  }

  private static FullHttpResponse encodeDate(Node node) {
    return encodeJson(Map.of("dateSeconds", node.getDateSeconds()));
  }

  private static FullHttpResponse encodeJson(Map<String, Object> members) {
    return Responses.create(
        HttpResponseStatus.OK,
        "application/json",
        Unpooled.wrappedBuffer(JsonMapper.shared().writeValueAsBytes(members)));
  }
}
