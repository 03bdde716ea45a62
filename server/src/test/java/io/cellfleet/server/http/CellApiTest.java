package io.cellfleet.server.http;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellError;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.server.testing.FakeNode;
import io.cellfleet.server.testing.RawHttpClient.Response;
import io.cellfleet.server.testing.TestConfigs;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class CellApiTest extends HttpServerFixture {
  @Test
  void assignsIdsWithEqualPrefixToOneTenant() throws IOException {
    for (String id : List.of("shop::a", "shop::b::c", "other::a", "shop")) {
      fetchResponse("POST /v1/cells/cart/%s/add".formatted(id), "");
    }

    List<Integer> hashes = node.clientRequests.stream().map(CellRequest::getTenantHash).toList();
    assertThat(hashes.get(0)).isNotZero().isEqualTo(hashes.get(1)).isNotEqualTo(hashes.get(2));
    assertThat(hashes.get(3)).isZero();
  }

  @Test
  void passesCommandToNodeAndReturnsItsReply() throws IOException {
    Response response =
        fetchResponse(COMMAND + "/", "{\"a\":1}", "Idempotency-Key: k1", "Content-Type: text/x");

    assertThat(node.clientRequests)
        .containsExactly(
            CellRequest.newBuilder()
                .setType("cart")
                .setId("c1")
                .setMethod("add")
                .setCommand(true)
                .setArgument(ByteString.copyFromUtf8("{\"a\":1}"))
                .setIdempotencyKey("k1")
                .build());
    assertThat(response.status()).isEqualTo(200);
    assertThat(response.body()).isEqualTo("{\"a\":1}");
    assertThat(response.headers())
        .containsEntry("Content-Type", "application/json")
        .containsEntry("ETag", "\"7\"")
        .containsEntry("Cell-Version", "7")
        .containsEntry("Cell-Generation", "3")
        .containsEntry("Cell-Owner", "n1")
        .doesNotContainKeys("Cell-Handoff", "Connection");
  }

  @Test
  void passesRawQueryStringAsArgument() throws IOException {
    Response response = fetchResponse("GET http://host:1/v1/cells/cart/c1/get/?a=%20+é&b=?", "");

    assertThat(response.body()).isEqualTo("a=%20+é&b=?");
    assertThat(node.clientRequests.remove().getCommand()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"a%2Fb,a/b", "a+b%20c,a+b c", "%2525,%25", "%C3%a9,é", "é€,é€", "..,..", "a;b,a;b"})
  void decodesId(String encoded, String expected) throws IOException {
    fetchResponse("GET /v1/cells/cart/" + encoded + "/get", "");

    assertThat(node.clientRequests.remove().getId()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "GET /v1/cells/cart/%FF/get,400,invalid_path",
    "GET /v1/cells/cart/50%/get,400,invalid_path",
    "GET /v1/cells/cart/%+1/get,400,invalid_path",
    "GET /v1/cells/cart/%-0/get,400,invalid_path",
    "GET /v1/cells/cart/%ED%A0%80/get,400,invalid_path",
    "POST /v1/cells/cart/c1/add?quantity=2,400,invalid_argument",
    "GET /v1/cells/cart//get,400,invalid_id",
    "GET /v1/cells/cart/a/b/get,404,unknown_route",
    "GET /,404,unknown_route",
    "GET /v1/cells/%22%0D%0A/c1/get,404,unknown_method",
    "DELETE /v1/cells/cart/c1/get,405,method_not_allowed",
    "GET / and more,400,malformed_request"
  })
  void refusesInvalidRequestWithoutCallingNode(String request, int status, String code)
      throws IOException {
    assertProblem(fetchResponse(request, ""), status, code);
    assertThat(node.clientRequests).isEmpty();
    assertThat(node.refusedRequests).hasSize(code.contains("method") ? 1 : 0);
  }

  @Test
  void refusesQueryWithBody() throws IOException {
    assertProblem(
        fetchResponse("GET /v1/cells/cart/c1/get?sku=a", "{\"quantity\":2}"),
        400,
        "invalid_argument");
    assertThat(node.clientRequests).isEmpty();
  }

  @Test
  void namesAllowedMethod() throws IOException {
    assertThat(fetchResponse("GET /v1/cells/cart/c1/add", "").headers())
        .containsEntry("Allow", "POST");
    assertThat(fetchResponse("POST /v1/cells/cart/c1/get", "").headers())
        .containsEntry("Allow", "GET");
  }

  @Test
  void limitsIdTo256Bytes() throws IOException {
    String prefix = "GET /v1/cells/cart/" + "%C3%A9".repeat(128);

    assertThat(fetchResponse(prefix + "/get", "").status()).isEqualTo(200);
    assertProblem(fetchResponse(prefix + "x/get", ""), 400, "invalid_id");
  }

  @Test
  void requiresOneIdempotencyKeyOfAtMost256Bytes() throws IOException {
    String longest = "Idempotency-Key: " + "k".repeat(256);

    assertThat(fetchResponse(COMMAND, "", longest).status()).isEqualTo(200);
    assertProblem(fetchResponse(COMMAND, "", longest + "k"), 400, "invalid_idempotency_key");
    assertProblem(fetchResponse(COMMAND, "", longest, longest), 400, "invalid_idempotency_key");
    assertProblem(fetchResponse(COMMAND, "", "Idempotency-Key:"), 400, "invalid_idempotency_key");
  }

  @Test
  void refusesRequestForAnotherFleetWithoutCallingNode() throws IOException {
    assertProblem(fetchResponse(COMMAND, "", "Cell-Fleet: fleet2"), 421, "wrong_fleet");
    assertProblem(fetchResponse("GET /v1/routes", "", "Cell-Fleet: fleet2"), 421, "wrong_fleet");
    node.fleetId = "";
    assertProblem(fetchResponse(COMMAND, "", "Cell-Fleet: fleet2"), 503, "not_ready");
    assertThat(node.clientRequests).isEmpty();

    node.fleetId = "fleet2";
    assertThat(fetchResponse(COMMAND, "", "Cell-Fleet: fleet2").status()).isEqualTo(200);
  }

  @Test
  void answersOnlyPingWithItsFleetIdWithoutToken() throws IOException {
    startServer(TestConfigs.HTTP_LIMITS, new BearerToken("secret"));

    assertThat(fetchResponse("GET /v1/ping", "", "Cell-Fleet: fleet1").body())
        .isEqualTo("{\"fleetId\":\"fleet1\"}");
    assertProblem(fetchResponse("GET /v1/ping", "", "Cell-Fleet: fleet2"), 421, "wrong_fleet");
    assertProblem(fetchResponse("GET /v1/ping", ""), 401, "unauthorized");
  }

  @Test
  void refusesMalformedDeadline() throws IOException {
    for (String value : List.of("soon", "-1", "1.5", "9".repeat(20))) {
      assertProblem(fetchResponse(COMMAND, "", "Cell-Deadline: " + value), 400, "invalid_deadline");
    }
    assertThat(node.clientRequests).isEmpty();
  }

  @Test
  void checksFleetIdBeforeToken() {
    var api = node.createCellApi(loop, new BearerToken("secret"));
    var request = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/v1/routes");

    request.headers().set("Cell-Fleet", "fleet2");
    assertThat(api.findRoute(request)).hasFieldOrPropertyWithValue("code", "wrong_fleet");
    request.headers().set("Cell-Fleet", "fleet1");
    assertThat(api.findRoute(request)).isEqualTo(BearerToken.UNAUTHORIZED);
  }

  @Test
  void checksTokenBeforeRefusingDuringOverload() throws IOException {
    startServer(TestConfigs.HTTP_LIMITS, new BearerToken("secret"));
    queueingDelay = Duration.ofMinutes(1);

    assertThat(fetchResponse(COMMAND, "").status()).isEqualTo(401);
    assertProblem(fetchResponse(COMMAND, "", "Authorization: Bearer secret"), 429, "overloaded");
  }

  @Test
  void requiresConfiguredToken() throws IOException {
    startServer(TestConfigs.HTTP_LIMITS, new BearerToken("secret\n"));

    assertProblem(fetchResponse(COMMAND, "{}"), 401, "unauthorized");
    assertProblem(fetchResponse(COMMAND, "{}", "Authorization: Bearer secre"), 401, "unauthorized");
    assertThat(node.clientRequests).isEmpty();
    assertThat(fetchResponse(COMMAND, "", "Authorization: bearer secret").status()).isEqualTo(200);
  }

  @ParameterizedTest
  @CsvSource({
    "0,504", "1,400", "2,404", "3,413", "4,422", "5,429", "6,500", "7,500", "8,503", "99,504"
  })
  void mapsErrorKindToStatus(int kindNumber, int status) throws IOException {
    var error = CellError.newBuilder().setKindValue(kindNumber).setCode("cause").setDetail("\"\n");
    node.clientHandler = _ -> completedFuture(CellResponse.newBuilder().setError(error).build());

    assertProblem(fetchResponse(COMMAND, "{}"), status, "cause");
  }

  @Test
  void returnsRejectionWithCellHeaders() throws IOException {
    var body = ByteString.copyFromUtf8("{\"code\":\"slot_taken\",\"retryable\":false}");
    CellResponse.Builder rejection = FakeNode.createReply(body).toBuilder().setMetHandoff(true);
    rejection.getReplyBuilder().setRejected(true);
    node.clientHandler = _ -> completedFuture(rejection.build());

    Response response = fetchResponse(COMMAND, "{}");

    assertProblem(response, 409, "slot_taken");
    assertThat(response.headers())
        .containsEntry("Cell-Version", "7")
        .containsEntry("Cell-Handoff", "true");
  }

  @Test
  void reportsUnknownOutcomeWhenNodeThrows() throws IOException {
    node.clientHandler =
        _ -> {
          throw new IllegalStateException("Injected failure");
        };

    assertProblem(fetchResponse(COMMAND, "{}"), 504, "internal_error");
  }

  @Test
  void hidesHandlerFromClients() throws IOException {
    assertProblem(fetchResponse("POST /v1/cells/cart/c1/expire", "{}"), 404, "unknown_method");
    assertThat(node.clientRequests).isEmpty();
  }

  @Test
  void unknownMethodIsRetryableWhileVersionsAreMixed() throws IOException {
    node.mixedAppVersions = true;
    assertProblem(fetchResponse("POST /v1/cells/cart/c1/merge", "{}"), 503, "method_unavailable");
    assertProblem(fetchResponse("GET /v1/cells/wallet/c1/get", ""), 503, "method_unavailable");
  }

  @Test
  void unknownMethodIsRetryableWithoutLiveLease() throws IOException {
    node.state = "lease_lapsed";
    assertProblem(fetchResponse("POST /v1/cells/cart/c1/merge", "{}"), 503, "method_unavailable");
  }

  @Test
  void listsRoutes() throws IOException {
    assertThat(fetchResponse("GET /v1/routes", "").body().replace('"', '\''))
        .isEqualTo(
            "{'fleetId':'fleet1','isSuccessor':false,'hasLiveLease':true,'leaseVersion':'lease1',"
                + "'hasOlderNodes':false,'isFinalized':true,'dateSeconds':"
                + FakeNode.DATE_SECONDS
                + ","
                + "'nodes':[{'nodeId':'n1','url':'http://n1:8080','shards':['s0','s10']}]}");
    assertProblem(fetchResponse("POST /v1/routes", ""), 405, "method_not_allowed");
  }

  @Test
  void reportsLapsedLeaseInRoutes() throws IOException {
    node.state = "lease_lapsed";

    assertThat(fetchResponse("GET /v1/routes", "").body()).contains("\"hasLiveLease\":false");
  }

  @Test
  void namesFleetButNoNodeUnderPrefixOfCells() throws IOException {
    startServer(TestConfigs.HTTP_LIMITS, new BearerToken("secret"));

    assertThat(fetchResponse("GET /v1/cells/fleet", "", "Authorization: Bearer secret").body())
        .contains("\"fleetId\":\"fleet1\"", "\"nodes\":[]");
    assertProblem(fetchResponse("GET /v1/cells/fleet", ""), 401, "unauthorized");
  }

  @Test
  void describesCommandsAndQueriesInOpenApi() throws IOException {
    var document = fetchResponse("GET /v1/openapi.json", "").parseJson();
    var paths = document.get("paths");

    assertThat(paths.propertyNames())
        .containsExactly("/v1/changes", "/v1/cells/cart/{id}/add", "/v1/cells/cart/{id}/get");
    assertThat(
            paths.get("/v1/cells/cart/{id}/get").at("/get/parameters").findValuesAsString("name"))
        .containsExactly("sku", "quantity");
    assertThat(document.at("/components/schemas/CartItem").toString().replace('"', '\''))
        .isEqualTo(
            "{'properties':{'quantity':{'format':'int32','minimum':1,'type':'integer'},"
                + "'sku':{'type':'string'}},'required':['sku'],'type':'object'}");
    // A rejection has a type, and a generated client refuses an undeclared member.
    assertThat(document.at("/components/schemas/cellfleet.Problem/properties").propertyNames())
        .contains("type", "title", "status", "detail", "code", "retryable");
    assertThat(document.findValuesAsString("$ref"))
        .isNotEmpty()
        .allMatch(reference -> document.at(reference.substring(1)).isObject());
  }
}
