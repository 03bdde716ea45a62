package io.cellfleet.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.cellfleet.core.Node;
import io.cellfleet.core.cell.execution.CellErrors;
import io.cellfleet.core.operations.rollout.RolloutObject;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.util.RawValue;

/** Reads and writes the record of {@code cellfleet rollout}, as {@code {"etag", "document"}}. */
final class RolloutEndpoint {
  static final String READ_PATH = "/v1/fleet/rollout";
  static final String WRITE_PATH = "/v1/rollout";

  /** A rollout of 1,000 nodes needs about a tenth of this. */
  private static final int MAX_BODY_BYTES = 1 << 20;

  private RolloutEndpoint() {}

  static CompletableFuture<FullHttpResponse> readObject(Node node) {
    return encodeOutcome(node.readRolloutObject());
  }

  static CompletableFuture<FullHttpResponse> writeObject(Node node, ByteString body) {
    return parseUpdate(body)
        .map(update -> encodeOutcome(node.writeRolloutObject(update)))
        .orElseGet(() ->
            completedFuture(
                new Problem(
                        HttpResponseStatus.BAD_REQUEST,
                        "invalid_argument",
                        "Expected a JSON object of at most %d bytes, with the printable ASCII string etag and the object document"
                            .formatted(MAX_BODY_BYTES))
                    .toResponse()));
  }

  private static Optional<RolloutObject> parseUpdate(ByteString body) {
    if (body.size() > MAX_BODY_BYTES) {
      return Optional.empty();
    }
    try {
      JsonNode json = JsonMapper.shared().readTree(body.newInput());
      JsonNode etag = json.path("etag");
      // The ETag becomes a header of the store's request.
      return etag.isString()
              && etag.asString().matches("[ -~]{0,256}")
              && json.path("document").isObject()
          ? Optional.of(new RolloutObject(etag.asString(), json.path("document").toString()))
          : Optional.empty();
    } catch (JacksonException _) {
      return Optional.empty();
    }
  }

  private static CompletableFuture<FullHttpResponse> encodeOutcome(
      CompletableFuture<Optional<RolloutObject>> outcome) {
    return CorruptObjectException.recoverWith(
        outcome.thenApply(found ->
            found
                .map(RolloutEndpoint::encodeObject)
                .orElseGet(RolloutEndpoint::describeUnavailability)),
        corruption ->
            completedFuture(
                Problem.fromCellError(CellErrors.buildCorruptionResponse(corruption).getError())
                    .toResponse()));
  }

  private static FullHttpResponse encodeObject(RolloutObject object) {
    String json =
        JsonMapper.shared()
            .createObjectNode()
            .put("etag", object.etag())
            .putRawValue("document", new RawValue(object.json()))
            .toString();
    return Responses.create(
        HttpResponseStatus.OK, "application/json", Unpooled.copiedBuffer(json, UTF_8));
  }

  private static FullHttpResponse describeUnavailability() {
    return new Problem(
            HttpResponseStatus.SERVICE_UNAVAILABLE,
            "not_ready",
            "The node is outside the fleet or cannot reach the store; a write may still take effect")
        .toResponse();
  }
}
