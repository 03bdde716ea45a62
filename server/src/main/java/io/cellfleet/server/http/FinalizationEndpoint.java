package io.cellfleet.server.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.Node;
import io.cellfleet.core.cell.execution.CellErrors;
import io.cellfleet.core.cluster.membership.Releases;
import io.cellfleet.core.proto.ClusterVersionStatus;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;

/** The admin route that {@code cellfleet finalize} calls. */
final class FinalizationEndpoint {
  static final String PATH = "/v1/cluster-version/finalize";

  private FinalizationEndpoint() {}

  static CompletableFuture<FullHttpResponse> finalizeClusterVersion(Node node) {
    return CorruptObjectException.recoverWith(
        node.finalizeClusterVersion().thenApply(FinalizationEndpoint::encodeStatus),
        corruption ->
            completedFuture(
                Problem.fromCellError(CellErrors.buildCorruptionResponse(corruption).getError())
                    .toResponse()));
  }

  private static FullHttpResponse encodeStatus(ClusterVersionStatus status) {
    if (status.getFinalized()) {
      return Responses.create(
          HttpResponseStatus.OK,
          "application/json",
          Unpooled.copiedBuffer(
              FleetJson.encodeClusterVersion(status).toString(), StandardCharsets.UTF_8));
    }
    if (status.getPreviousReleaseNodeIdsCount() > 0) {
      return new Problem(
              HttpResponseStatus.CONFLICT,
              "previous_release_running",
              "Cannot finalize the cluster version: the nodes %s run release %s; upgrade or stop them first"
                  .formatted(status.getPreviousReleaseNodeIdsList(), Releases.PREVIOUS_RELEASE))
          .toResponse();
    }
    return new Problem(
            HttpResponseStatus.SERVICE_UNAVAILABLE,
            "not_ready",
            "The node is joining or cannot reach the store, so the finalization may or may not take effect; repeat the request")
        .toResponse();
  }
}
