package io.cellfleet.server.http;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import io.cellfleet.core.Node;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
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

/** The admin route that replaces one cell's application state with the request's body. */
record RestoreEndpoint(Node node, CellRequest request) implements Route.Endpoint {
  static final String PATH = "/v1/restore";

  /**
   * Requires {@code Idempotency-Key}, since a repeated restore would undo the writes in between.
   */
  static Route findRoute(Future<Node> nodeFuture, HttpRequest request) {
    CellRequest.Builder cellRequest = CellRequest.newBuilder();
    try {
      Map<String, List<String>> parameters = new QueryStringDecoder(request.uri()).parameters();
      String dryRun = requireValue("dryRun", parameters.get("dryRun"));
      checkArgument(dryRun.matches("true|false"), "dryRun is '%s', expected true or false", dryRun);
      cellRequest
          .setType(requireValue("type", parameters.get("type")))
          .setId(requireValue("id", parameters.get("id")))
          .setCommand(dryRun.equals("false"))
          .setIdempotencyKey(
              requireValue("Idempotency-Key", request.headers().getAll("Idempotency-Key")));
    } catch (IllegalArgumentException failure) {
      return new Problem(
          HttpResponseStatus.BAD_REQUEST,
          "invalid_argument",
          "Invalid restore request: " + failure.getMessage());
    }
    if (!nodeFuture.isDone() || nodeFuture.resultNow().hasOlderRevision()) {
      return new Problem(
          HttpResponseStatus.SERVICE_UNAVAILABLE,
          "not_ready",
          "The node is starting, or one of its peers runs a release that cannot restore cells");
    }
    return new RestoreEndpoint(nodeFuture.resultNow(), cellRequest.build());
  }

  @Override
  public CompletableFuture<FullHttpResponse> serve(ByteString body) {
    return node.handleClientRequest(request.toBuilder().setRestore(true).setArgument(body).build())
        .thenApply(RestoreEndpoint::encodeResponse);
  }

  private static FullHttpResponse encodeResponse(CellResponse response) {
    if (!response.hasReply()) {
      return Problem.fromCellError(response.getError()).toResponse();
    }
    String json =
        "{\"changedKeyCount\":%s}".formatted(response.getReply().getBody().toStringUtf8());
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
