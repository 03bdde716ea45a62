package io.cellfleet.server.http;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellReply;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.ClusterVersionStatus;
import io.cellfleet.server.testing.RawHttpClient.Response;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class MethodRefusalsTest extends HttpServerFixture {
  private static final String KEY = "Idempotency-Key: k1";

  @ParameterizedTest
  @CsvSource({
    "cart/c1/removed, 404, unknown_method,",
    "removed/c1/add, 404, unknown_method,",
    "cart/c1/expire, 404, unknown_method,",
    "cart/c1/get, 405, method_not_allowed, GET"
  })
  void letsOwnerRecordRefusalOfKeyedCommand(String path, int status, String code, String allowed)
      throws IOException {
    node.clientHandler =
        request ->
            completedFuture(
                CellResponse.newBuilder()
                    .setError(request.getRefusal().toBuilder().setRecorded(true))
                    .build());

    Response response = fetchResponse("POST /v1/cells/" + path, "{}", KEY, "If-Match: \"3\"");

    assertProblem(response, status, code);
    assertThat(response.headers()).containsEntry("Cell-Outcome-Recorded", "true");
    assertThat(response.headers().get("Allow")).isEqualTo(allowed);
    assertThat(node.refusedRequests).hasSize(1);
    // These parts make the fingerprint that of an attempt for which the method exists.
    CellRequest forwarded = node.clientRequests.remove();
    assertThat(forwarded.getIdempotencyKey()).isEqualTo("k1");
    assertThat(forwarded.getArgument().toStringUtf8()).isEqualTo("{}");
    assertThat(forwarded.getPrecondition().getIfMatch().getVersionsList()).containsExactly(3L);
  }

  @Test
  void answersAloneIfNoRecordIsPossibleOrNeeded() throws IOException {
    String request = "POST /v1/cells/cart/c1/removed";

    assertProblem(fetchResponse(request, "{}"), 404, "unknown_method");
    assertProblem(fetchResponse("POST /v1/cells/a%00b/c1/add", "{}", KEY), 404, "unknown_method");
    assertProblem(fetchResponse("GET /v1/cells/cart/c1/add", "", KEY), 405, "method_not_allowed");
    node.mixedAppVersions = true;
    assertProblem(fetchResponse(request, "{}", KEY), 503, "method_unavailable");
    node.mixedAppVersions = false;
    node.clusterVersion = ClusterVersionStatus.getDefaultInstance();
    assertProblem(fetchResponse("POST /v1/cells/cart/c1/expire", "{}", KEY), 404, "unknown_method");
    assertProblem(
        fetchResponse("POST /v1/cells/cart/c1/get", "{}", KEY), 405, "method_not_allowed");

    assertThat(node.clientRequests).isEmpty();
  }

  @Test
  void letsOwnerReplayCommandOfRemovedMethodBeforeFinalization() throws IOException {
    node.clusterVersion = ClusterVersionStatus.getDefaultInstance();
    node.clientHandler =
        _ ->
            completedFuture(
                CellResponse.newBuilder()
                    .setReply(
                        CellReply.newBuilder()
                            .setOwnerNodeId("node")
                            .setBody(ByteString.copyFromUtf8("{}"))
                            .setReplayed(true))
                    .build());

    Response response = fetchResponse("POST /v1/cells/cart/c1/removed", "{}", KEY);

    assertThat(response.headers()).containsEntry("Idempotent-Replayed", "true");
  }
}
