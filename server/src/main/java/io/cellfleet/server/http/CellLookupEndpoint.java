package io.cellfleet.server.http;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import io.cellfleet.core.Node;
import io.cellfleet.core.cell.routing.ClientRequest;
import io.cellfleet.core.proto.CellReply;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.Inspection;
import io.cellfleet.core.spi.Scheduler;
import io.cellfleet.executor.Names;
import io.cellfleet.executor.codec.PercentEncoding;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * The admin route that describes one cell. Its request is routed and confirmed like a query, so the
 * answer is linearizable.
 */
final class CellLookupEndpoint {
  static final String PATH = "/v1/fleet/cell";

  private static final Set<String> PARAMETER_NAMES = Set.of("type", "id", "fromKey");
  private static final ByteString OBJECT_START = ByteString.copyFromUtf8("{");

  private CellLookupEndpoint() {}

  /** Throws {@link IllegalArgumentException} with the cause if {@code query} is invalid. */
  static CellRequest parseQuery(String query) {
    Map<String, String> parameters = new HashMap<>();
    for (String parameter : Splitter.on('&').omitEmptyStrings().split(query)) {
      List<String> parts = Splitter.on('=').limit(2).splitToList(parameter);
      checkArgument(
          parts.size() == 2
              && PARAMETER_NAMES.contains(parts.getFirst())
              && !parameters.containsKey(parts.getFirst()),
          "The query has '%s', expected type=TYPE, id=ID and optionally fromKey=KEY, once each",
          parameter);
      parameters.put(parts.getFirst(), PercentEncoding.decodeParameter(parts.getLast()));
    }
    String type = parameters.getOrDefault("type", "");
    String id = parameters.getOrDefault("id", "");
    checkArgument(Names.isValidName(type), "The type is '%s', expected a cell type's name", type);
    Names.checkId("cell id", id);
    return CellRequest.newBuilder()
        .setType(type)
        .setId(id)
        .setRestore(true)
        .setInspection(Inspection.newBuilder().setFromKey(parameters.getOrDefault("fromKey", "")))
        .build();
  }

  static CompletableFuture<FullHttpResponse> lookUpCell(
      Node node, Scheduler scheduler, CellRequest request) {
    return node.handleClientRequest(ClientRequest.of(request), /* waitedNanos= */ 0)
        .thenCompose(response -> {
          CellResponse outcome = response.outcome();
          return outcome.hasReply()
              ? scheduler.compute(() -> encodeReply(request, outcome.getReply()))
              : completedFuture(Problem.fromCellError(outcome.getError()).toResponse());
        });
  }

  private static FullHttpResponse encodeReply(CellRequest request, CellReply reply) {
    if (!reply.getBody().startsWith(OBJECT_START)) {
      return new Problem(
              HttpResponseStatus.CONFLICT,
              "previous_release_running",
              "The cell's owner %s runs cellfleet 0.3.0, which cannot describe a cell. Upgrade that node, or use 'cellfleet inspect'"
                  .formatted(reply.getOwnerNodeId()))
          .toResponse();
    }
    ObjectNode json =
        JsonMapper.shared()
            .createObjectNode()
            .put("type", request.getType())
            .put("id", request.getId())
            .put("owner", reply.getOwnerNodeId())
            .put("generation", reply.getGeneration())
            .put("version", reply.getVersion());
    json.setAll((ObjectNode) JsonMapper.shared().readTree(reply.getBody().newInput()));
    return Responses.create(
        HttpResponseStatus.OK,
        "application/json",
        Unpooled.wrappedBuffer(json.toString().getBytes(UTF_8)));
  }
}
