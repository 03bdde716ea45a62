package io.cellfleet.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ObjectArrays;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSObject;
import com.nimbusds.jose.JWSSigner;
import com.nimbusds.jose.Payload;
import com.nimbusds.jose.PlainObject;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.KeyOperation;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jose.util.Base64URL;
import io.cellfleet.core.cell.execution.CellErrors;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.ClusterVersionStatus;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.executor.ProcessMemory;
import io.cellfleet.server.eventloop.ConnectionLimits;
import io.cellfleet.server.testing.RawHttpClient;
import io.cellfleet.server.testing.RawHttpClient.Response;
import io.cellfleet.server.testing.TestConfigs;
import io.cellfleet.server.token.TokenVerifier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class ScopedTokenTest extends EventStreamFixture {
  private static final String API_TOKEN = "Authorization: Bearer eyApiToken";
  private static final String ORIGIN = "https://shop.example";
  private static final String CLAIMS =
      """
      {"iss":"shop","aud":"cells","sub":"alice","exp":1000600,"attributes":{"merchant":"m7"},
       "grants":[{"type":"cart","id":"c1","methods":["add","get","missing"]},
                 {"type":"cart","idPrefix":"m7:","methods":["get"]}]}\
      """;

  private static ECKey ecKey;
  private static RSAKey rsaKey;

  @TempDir Path directory;

  private volatile Instant now = Instant.ofEpochSecond(1_000_000);
  private Path jwksFile;
  private TokenVerifier verifier;
  private String token;

  @BeforeAll
  static void generateKeys() throws JOSEException {
    ecKey = new ECKeyGenerator(Curve.P_256).keyID("ec").generate();
    rsaKey = new RSAKeyGenerator(2048).keyID("rsa").generate();
  }

  @BeforeEach
  void startTokenServer() throws Exception {
    jwksFile =
        Files.writeString(
            directory.resolve("jwks.json"), new JWKSet(List.of(ecKey, rsaKey)).toString());
    verifier = new TokenVerifier(jwksFile, "shop", "cells", () -> now);
    token = signClaims(CLAIMS);
    startServer(
        TestConfigs.HTTP_LIMITS,
        new BearerToken("eyApiToken"),
        new BrowserApi.Settings(
            verifier, new CorsPolicy(List.of("HTTPS://Shop.example:443/")), 100));
  }

  @AfterEach
  void closeVerifier() {
    verifier.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        COMMAND,
        QUERY,
        "GET /v1/cells/cart/m7:x/get",
        "GET /v1/cells/c%61rt/m7%3Ax%2Fy/g%65t/"
      })
  void passesGrantedCallWithItsPrincipal(String target) throws IOException {
    assertThat(fetchWithToken(target, token).status()).isEqualTo(200);

    CellRequest request = List.copyOf(node.clientRequests).getFirst();
    assertThat(request.getPrincipal().getSubject()).isEqualTo("alice");
    assertThat(request.getPrincipal().getAttributesMap()).containsEntry("merchant", "m7");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "POST /v1/cells/cart/c10/add",
        "POST /v1/cells/cart/C1/add",
        "POST /v1/cells/cart/m7:x/add",
        "POST /v1/cells/cart/c1/expire",
        "POST /v1/cells/cart/c1%2F..%2Fc2/add",
        "POST /v1/cells/cart/c1/../c2/add",
        "POST http://localhost/v1/cells/cart/c2/add",
        "GET /v1/cells/cart/m70:x/get",
        "GET /v1/cells/cart/m7%253Ax/get",
        "GET /v1/cells/cart/c2/get?id=c1",
        "GET /v1/cells/other/c1/get",
        "GET /v1/cells/cart/c1",
        "GET /v1/ping",
        "GET /v1/routes",
        "GET /v1/openapi.json",
        "GET /v1/changes?start=snapshot",
        "GET /v1/status"
      })
  void refusesEverythingOutsideItsGrants(String target) throws IOException {
    assertProblem(fetchWithToken(target, token), 403, "not_granted");
    assertProblem(fetchWithToken(target, token, ACCEPT_EVENTS), 403, "not_granted");
    assertProblem(fetchWithToken(target, token, "Idempotency-Key: k"), 403, "not_granted");
    assertThat(node.clientRequests).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "iss":"shop"      | "iss":"other"               | iss
          "aud":"cells",    | ''                          | aud
          "sub":"alice"     | "sub":""                    | subject
          "sub":"alice"     | "sub":null                  | claim 'sub'
          "sub":"alice"     | "sub":17                    | claim 'sub'
          "exp":1000600     | "exp":null                  | claim 'exp'
          "exp":1000600     | "exp":2305843009214694552   | claim 'exp'
          "exp":1000600     | "exp":1000600,"nbf":2305843009213693952 | claim 'nbf'
          "sub":"alice"     | "sub":"\\ud800"             | subject
          "exp":1000600,    | ''                          | exp
          "exp":1000600     | "exp":1003700               | at most 3600 s
          "exp":1000600     | "exp":1000600,"nbf":1000300 | before use time
          "merchant":"m7"   | "merchant":7                | merchant
          "merchant":"m7"   | "merchant":"\\ud800"        | attributes
          "idPrefix":"m7:"  | "idPrefix":"m7"             | punctuation
          "id":"c1"         | "id":"c1","idPrefix":""     | exactly the members
          "id":"c1",        | ''                          | exactly the members
          "id":"c1"         | "id":"c1","readOnly":true   | exactly the members
          "missing"         | "*"                         | method
          "grants"          | "scope"                     | grants
          """)
  void refusesSignedTokenWithInvalidClaims(String original, String replacement, String cause)
      throws Exception {
    Response response = fetchWithToken(QUERY, signClaims(CLAIMS.replace(original, replacement)));

    assertProblem(response, 401, "invalid_token");
    assertThat(response.body()).contains(cause);
  }

  @ParameterizedTest
  @CsvSource({"VERIFY, 200", "SIGN, 200", "ENCRYPT, 401"})
  void acceptsOnlyKeyWhoseOperationsIncludeSignatures(KeyOperation operation, int expectedStatus)
      throws Exception {
    RSAKey key = new RSAKey.Builder(rsaKey.toPublicJWK()).keyOperations(Set.of(operation)).build();
    Files.writeString(jwksFile, "{\"keys\":[%s]}".formatted(key));
    verifier.reloadKeys();

    String rsaToken = signPayload(JWSAlgorithm.RS256, new RSASSASigner(rsaKey), CLAIMS);

    assertThat(fetchWithToken(QUERY, rsaToken).status()).isEqualTo(expectedStatus);
  }

  @Test
  void learnsDateButNoIdOrNodeOfFleet() throws IOException {
    assertThat(fetchWithToken("GET /v1/cells/fleet", token).parseJson().propertyNames())
        .containsExactlyInAnyOrder("hasLiveLease", "isFinalized", "dateSeconds");
  }

  @Test
  void takesAlgorithmFromKeyAndRefusesForgedSignatures() throws Exception {
    assertThat(
            fetchWithToken(QUERY, signPayload(JWSAlgorithm.RS256, new RSASSASigner(rsaKey), CLAIMS))
                .status())
        .isEqualTo(200);
    String unsignedPart = token.substring(0, token.lastIndexOf('.') + 1);
    String otherToken = signClaims(CLAIMS.replace("alice", "bob"));
    ECKey foreignKey = new ECKeyGenerator(Curve.P_256).keyID("ec").generate();

    for (String forged :
        List.of(
            new PlainObject(new Payload(CLAIMS)).serialize(),
            unsignedPart,
            token + "!",
            unsignedPart + "A".repeat(86),
            unsignedPart + otherToken.substring(otherToken.lastIndexOf('.') + 1),
            signPayload(JWSAlgorithm.ES256, new ECDSASigner(foreignKey), CLAIMS),
            signPayload(JWSAlgorithm.RS512, new RSASSASigner(rsaKey), CLAIMS),
            signPayload(
                JWSAlgorithm.HS256, new MACSigner(rsaKey.toPublicKey().getEncoded()), CLAIMS),
            signClaims(CLAIMS.replace("m7\"", "x".repeat(4_000) + "\"")),
            "ey")) {
      assertProblem(fetchWithToken(QUERY, forged), 401, "invalid_token");
    }
    assertThat(node.clientRequests).hasSize(1);
  }

  @Test
  void refusesCachedTokenAndEndsItsStreamAtExpiry() throws IOException {
    RawHttpClient stream = openTokenStream();

    now = now.plusSeconds(600);
    sendResult(2, "2");

    assertThat(stream.readEvent()).startsWith("event: problem").contains("token_expired");
    assertThat(stream.isClosedByServer()).isTrue();
    assertProblem(fetchWithToken(QUERY, token), 401, "token_expired");
  }

  @Test
  void refusesCachedTokenAndEndsItsIdleStreamAfterRemovalOfKey() throws IOException {
    RawHttpClient stream = openTokenStream();
    Files.writeString(jwksFile, "{\"keys\":[");
    verifier.reloadKeys();
    assertThat(fetchWithToken(QUERY, token).status()).isEqualTo(200);

    Files.writeString(jwksFile, new JWKSet(rsaKey).toString());
    verifier.reloadKeys();

    assertProblem(fetchWithToken(QUERY, token), 401, "invalid_token");
    assertThat(stream.readEvent()).startsWith("event: problem").contains("invalid_token");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"kty\":\"EC\",\"use\":\"enc\",\"crv\":\"BP-256\",\"x\":\"AQ\",\"y\":\"AQ\"}",
        "{\"kty\":\"OKP\",\"crv\":\"unknown\",\"x\":\"AQ\"}",
        "{\"kty\":\"RSA\"}",
        "{\"kty\":\"oct\",\"k\":\"AQ\"}",
        "null",
        "7"
      })
  void revokesRemovedKeyWhateverOtherKeysTheSetHas(String unusableKey) throws Exception {
    String rsaToken = signPayload(JWSAlgorithm.RS256, new RSASSASigner(rsaKey), CLAIMS);
    assertThat(fetchWithToken(QUERY, token).status()).isEqualTo(200);

    Files.writeString(jwksFile, "{\"keys\":[%s,%s]}".formatted(unusableKey, rsaKey.toPublicJWK()));
    verifier.reloadKeys();

    assertProblem(fetchWithToken(QUERY, token), 401, "invalid_token");
    assertThat(fetchWithToken(QUERY, rsaToken).status()).isEqualTo(200);

    Files.writeString(jwksFile, "{\"keys\":[%s]}".formatted(unusableKey));
    verifier.reloadKeys();

    assertProblem(fetchWithToken(QUERY, rsaToken), 401, "invalid_token");
  }

  @ParameterizedTest
  @ValueSource(strings = {"{\n  \"alg\": \"ES256\"\n}", " {\"alg\":\"ES256\"}"})
  void acceptsWhitespaceInJoseHeader(String header) throws Exception {
    var jws = new JWSObject(JWSHeader.parse(Base64URL.encode(header)), new Payload(CLAIMS));
    jws.sign(new ECDSASigner(ecKey));

    assertThat(jws.serialize()).doesNotStartWith("ey");
    assertThat(fetchWithToken(QUERY, jws.serialize()).status()).isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(strings = {"192.0.2.1, 2001:db8::1", "unknown", ",", "[", "fe80::1%x", "[::1]:80"})
  void acceptsAnyForwardedAddress(String addresses) throws IOException {
    assertThat(fetchWithToken(QUERY, token, "X-Forwarded-For: " + addresses).status())
        .isEqualTo(200);
  }

  @Test
  void acceptsQueryParameterOnlyForStreamsAndOnlyWithScopedToken() throws IOException {
    openTokenStream();

    assertThat(node.clientRequests)
        .singleElement()
        .satisfies(request -> {
          assertThat(request.getArgument().toString(UTF_8)).isEqualTo("sku=tea");
          assertThat(request.hasPrincipal()).isFalse();
        });
    assertProblem(fetchResponse(QUERY + "&access_token=" + token, ""), 401, "unauthorized");
    assertProblem(
        fetchResponse(COMMAND + "?access_token=" + token, "", ACCEPT_EVENTS), 401, "unauthorized");
    assertProblem(
        fetchResponse(QUERY + "&access_token=eyApiToken", "", ACCEPT_EVENTS), 401, "invalid_token");
  }

  @ParameterizedTest
  @ValueSource(strings = {COMMAND, "POST /v1/cells/cart/c1/missing"})
  void separatesIdempotencyKeysOfSubjects(String target) throws Exception {
    fetchWithToken(target, token, "Idempotency-Key: k");
    fetchWithToken(target, signClaims(CLAIMS.replace("1000600", "1000700")), "Idempotency-Key: k");
    fetchWithToken(target, signClaims(CLAIMS.replace("alice", "bob")), "Idempotency-Key: k");
    fetchResponse(target, "", API_TOKEN, "Idempotency-Key: k");

    List<String> keys = node.clientRequests.stream().map(CellRequest::getIdempotencyKey).toList();
    assertThat(keys.get(1)).isEqualTo(keys.get(0));
    assertThat(keys.subList(1, 4)).doesNotHaveDuplicates().endsWith("k");
  }

  @Test
  void keepsOrderAndCallersOfPipelinedRequestsWithUnverifiedTokens() throws Exception {
    String bobToken = signClaims(CLAIMS.replace("alice", "bob"));
    var text = new StringBuilder();
    for (String header : List.of(formatHeader(token), API_TOKEN, formatHeader(bobToken))) {
      text.append(
          COMMAND + " HTTP/1.1\r\nHost: a\r\nContent-Length: 2\r\n" + header + "\r\n\r\n{}");
    }
    RawHttpClient client = openConnection().sendText(text.toString());
    client.shutdownOutput();

    for (int index = 0; index < 3; index++) {
      assertThat(client.readResponse().status()).isEqualTo(200);
    }
    assertThat(node.clientRequests)
        .extracting(request -> request.getPrincipal().getSubject())
        .containsExactly("alice", "", "bob");
  }

  @Test
  void closesOldestConnectionWhenInputThatAwaitsVerificationExceedsItsMemory() throws IOException {
    var verificationGate = new CompletableFuture<Instant>();
    // Each field counts as at least 256 bytes.
    String fields = "a:b\r\n".repeat(1_000) + formatHeader(token);
    try (var blocked = new TokenVerifier(jwksFile, "shop", "cells", verificationGate::join)) {
      startServer(
          TestConfigs.HTTP_LIMITS,
          new BearerToken("eyApiToken"),
          new BrowserApi.Settings(blocked, CorsPolicy.NONE, 100));
      RawHttpClient oldest = openConnection().sendRequest(QUERY, "", fields);
      for (int index = 0; index < 2 * ProcessMemory.CONNECTION_BUFFER_BYTES / 256_000; index++) {
        openConnection().sendRequest(QUERY, "", fields);
      }

      assertThat(oldest.isClosedByServer()).isTrue();
    } finally {
      verificationGate.complete(now);
    }
  }

  @Test
  void limitsConcurrentRequestsAndStreamsPerSubject() throws Exception {
    RawHttpClient sequential = openConnection();
    for (int index = 0; index < 40; index++) {
      String target = index % 2 == 0 ? QUERY : "GET /v1/ping";
      assertThat(sequential.sendRequest(target, "", formatHeader(token)).readResponse().status())
          .isIn(200, 403);
    }
    RawHttpClient first = openStream(QUERY, ACCEPT_EVENTS, formatHeader(token));
    for (int index = 1; index < 32; index++) {
      openStream(QUERY, ACCEPT_EVENTS, formatHeader(token));
    }

    assertProblem(fetchWithToken(QUERY, token), 429, "too_many_requests");
    assertThat(fetchWithToken(QUERY, signClaims(CLAIMS.replace("alice", "bob"))).status())
        .isEqualTo(200);

    first.close();
    awaitSubscriberCount(31);
    assertThat(fetchWithToken(QUERY, token).status()).isEqualTo(200);
  }

  @Test
  void replacesNoIdleConnectionOfApiTokenAtConnectionLimit() throws IOException {
    Duration timeout = Duration.ofMinutes(5);
    var connections = new ConnectionLimits(() -> 100, () -> 2);
    startServer(
        new HttpLimits(1 << 20, 10, 1 << 20, timeout, timeout, timeout, timeout, connections),
        new BearerToken("eyApiToken"),
        new BrowserApi.Settings(verifier, CorsPolicy.NONE, 100));
    // The two I/O loops take connections in turn.
    List<RawHttpClient> apiClients = List.of(openConnection(), openConnection());
    for (RawHttpClient client : apiClients) {
      client.sendRequest(QUERY, "", API_TOKEN).readResponse();
    }

    assertProblem(fetchWithToken(QUERY, token), 429, "overloaded");

    for (RawHttpClient client : apiClients) {
      assertThat(client.sendRequest(QUERY, "", API_TOKEN).readResponse().status()).isEqualTo(200);
    }
  }

  @Test
  void omitsExceptionMessageOnlyForScopedCaller() throws IOException {
    node.clientHandler =
        _ ->
            completedFuture(
                CellErrors.buildResponse(ErrorKind.CELL_FAILED, "cell_exception", "secret"));

    Response scoped = fetchWithToken(QUERY, token);
    assertProblem(scoped, 500, "cell_exception");
    assertThat(scoped.body()).doesNotContain("secret");
    assertThat(fetchResponse(QUERY, "", API_TOKEN).body()).contains("secret");

    RawHttpClient stream = openTokenStream();
    sendFailure(ErrorKind.CELL_FAILED, "cell_exception");
    assertThat(stream.readEvent()).contains("cell_exception").doesNotContain("secret");
  }

  @Test
  void listsValidMethodNamesOnlyForApiToken() throws IOException {
    String target = "GET /v1/cells/cart/c1/missing";

    Response scoped = fetchWithToken(target, token);
    assertProblem(scoped, 404, "unknown_method");
    assertThat(scoped.body()).doesNotContain("add");
    assertThat(fetchResponse(target, "", API_TOKEN).body()).contains("add");
  }

  @Test
  void refusesScopedCallUntilFleetIsFinalized() throws IOException {
    node.clusterVersion = ClusterVersionStatus.getDefaultInstance();

    assertProblem(fetchWithToken(COMMAND, token), 503, "feature_unavailable");
    assertThat(node.clientRequests).isEmpty();
  }

  @Test
  void answersPreflightAndAddsCorsHeadersOnlyForListedOrigin() throws IOException {
    String preflight = "OPTIONS /v1/cells/cart/c1/add";
    String requestMethod = "Access-Control-Request-Method: POST";
    String foreignOrigin = "Origin: https://shop.example.evil";

    Response allowed = fetchResponse(preflight, "", "Origin: " + ORIGIN, requestMethod);
    assertThat(allowed.status()).isEqualTo(204);
    assertThat(allowed.headers().get("Access-Control-Allow-Headers"))
        .contains("Authorization", "Idempotency-Key", "Cell-Deadline", "*");
    assertThat(
            List.of(
                allowed,
                fetchWithToken(QUERY, token, "Origin: " + ORIGIN),
                fetchWithToken(QUERY, "ey", "Origin: " + ORIGIN)))
        .allSatisfy(response ->
            assertThat(response.headers())
                .containsEntry("Access-Control-Allow-Origin", ORIGIN)
                .containsEntry("Vary", "Origin")
                .doesNotContainKey("Access-Control-Allow-Credentials"));

    assertProblem(
        fetchResponse(preflight, "", foreignOrigin, requestMethod), 403, "foreign_origin");
    assertProblem(fetchWithToken(QUERY, token, foreignOrigin), 403, "foreign_origin");
    assertThat(fetchWithToken(QUERY, token, "Origin: https://localhost").status()).isEqualTo(200);
    Response forwarded = fetchResponse(QUERY, "", API_TOKEN, foreignOrigin);
    assertThat(forwarded.status()).isEqualTo(200);
    assertThat(forwarded.headers()).doesNotContainKey("Access-Control-Allow-Origin");
  }

  @Test
  void refusesKeySetWithPrivateKeyAndOriginWithWildcard() throws IOException {
    Path privateFile =
        Files.writeString(directory.resolve("private.json"), new JWKSet(ecKey).toString(false));

    assertThatThrownBy(() -> new TokenVerifier(privateFile, "shop", "cells", () -> now))
        .hasMessageContaining("expected only public keys");
    assertThatThrownBy(() -> new CorsPolicy(List.of("*"))).hasMessageContaining("wildcard");
  }

  /** Returns a stream whose first event has been read. */
  private RawHttpClient openTokenStream() throws IOException {
    RawHttpClient stream = openStream(QUERY + "&access_token=" + token, ACCEPT_EVENTS);
    sendResult(1, "1");
    assertThat(stream.readResponse().status()).isEqualTo(200);
    assertThat(stream.readEvent()).isEqualTo("id: 1\ndata: 1");
    return stream;
  }

  private Response fetchWithToken(String target, String bearerToken, String... headers)
      throws IOException {
    return fetchResponse(target, "", ObjectArrays.concat(headers, formatHeader(bearerToken)));
  }

  private static String formatHeader(String bearerToken) {
    return "Authorization: Bearer " + bearerToken;
  }

  private static String signClaims(String claims) throws JOSEException {
    return signPayload(JWSAlgorithm.ES256, new ECDSASigner(ecKey), claims);
  }

  private static String signPayload(JWSAlgorithm algorithm, JWSSigner signer, String claims)
      throws JOSEException {
    var jws = new JWSObject(new JWSHeader(algorithm), new Payload(claims));
    jws.sign(signer);
    return jws.serialize();
  }
}
