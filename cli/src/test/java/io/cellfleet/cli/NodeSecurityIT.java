package io.cellfleet.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import io.cellfleet.cli.dev.DevPorts;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.store.LocalStore;
import io.cellfleet.store.LocalStoreConfig;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Runs two nodes with TLS, tokens, temporary credentials and JSON logs at the most verbose level.
 */
@Timeout(180)
class NodeSecurityIT {
  private static final String API_TOKEN = "api-token-7f3a";
  private static final String ADMIN_TOKEN = "admin-token-91c2";
  private static final String METRICS_TOKEN = ADMIN_TOKEN + "-metrics";
  private static final Map<String, String> SECRET_VARIABLES =
      Map.of(
          "CELLFLEET_API_TOKEN_SECONDARY",
          API_TOKEN + "-next",
          "CELLFLEET_METRICS_TOKEN",
          METRICS_TOKEN,
          "CELLFLEET_API_TOKEN",
          API_TOKEN,
          "CELLFLEET_ADMIN_TOKEN",
          ADMIN_TOKEN,
          "AWS_ACCESS_KEY_ID",
          "access-key-55d0",
          "AWS_SECRET_ACCESS_KEY",
          "secret-key-e81b",
          "AWS_SESSION_TOKEN",
          "session-token-0c4e");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  @AutoClose private LocalStore store;
  @AutoClose private HttpClient client;
  private final List<Process> nodes = new ArrayList<>();
  private X509Bundle certificate;
  private DevPorts ports;

  @BeforeEach
  void startFleet() throws Exception {
    certificate =
        new CertificateBuilder()
            .subject("CN=test")
            .addSanIpAddress("127.0.0.1")
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
    Files.writeString(
        directory.resolve("tls.pem"),
        certificate.getCertificatePEM() + certificate.getPrivateKeyPEM());
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, new TrustManager[] {certificate.toTrustManager()}, null);
    client =
        HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).sslContext(context).build();
    store = LocalStore.start(LocalStoreConfig.createDefault());
    ports = TestProcesses.findFreePorts(2);
    startNode(0);
    startNode(1);
    waitUntil(() ->
        fetchStatus("GET", getAdminUrl(0) + "/readyz", "") == 200
            && fetchStatus("GET", getAdminUrl(1) + "/readyz", "") == 200);
  }

  @AfterEach
  void killNodes() {
    nodes.forEach(node -> node.destroyForcibly().onExit().join());
  }

  @Test
  void servesHttpsAtPublishedUrlAndLogsNoSecret() throws Exception {
    List<Lease> leases = readLeases();
    List<String> secrets = new ArrayList<>(SECRET_VARIABLES.values());
    secrets.add(certificate.getPrivateKeyPEM().lines().toList().get(1));
    for (Lease lease : leases) {
      byte[] secret = lease.getSecret().toByteArray();
      secrets.addAll(
          List.of(
              HexFormat.of().formatHex(secret),
              Base64.getEncoder().encodeToString(secret),
              Arrays.toString(secret),
              TextFormat.escapeBytes(secret)));
    }
    String cellUrl =
        leases.stream()
            .filter(lease -> lease.getNodeId().equals("n0"))
            .findAny()
            .orElseThrow()
            .getCellUrl();
    String commandUrl = cellUrl + "/v1/cells/inventory/i1/addStock";
    assertThat(cellUrl).startsWith("https://127.0.0.1:");

    waitUntil(() -> fetchStatus("POST", commandUrl, API_TOKEN) == 200);
    assertThat(fetchStatus("POST", commandUrl, API_TOKEN + "-next")).isEqualTo(200);
    assertThat(fetchStatus("GET", getAdminUrl(0) + "/metrics", METRICS_TOKEN)).isEqualTo(200);
    assertThat(fetchStatus("GET", getAdminUrl(0) + "/metrics", ADMIN_TOKEN)).isEqualTo(200);
    assertThat(fetchStatus("POST", getAdminUrl(0) + "/v1/node/drain", METRICS_TOKEN))
        .isEqualTo(401);
    assertThat(fetchStatus("POST", commandUrl, ADMIN_TOKEN)).isEqualTo(401);
    assertThat(fetchStatus("GET", getAdminUrl(0) + "/v1/node", API_TOKEN)).isEqualTo(401);
    assertThat(fetchStatus("POST", getAdminUrl(1) + "/v1/node/drain", ADMIN_TOKEN)).isEqualTo(200);
    // Netty's exception for a record that is not TLS could quote the request.
    assertThat(fetchStatus("GET", commandUrl.replace("https:", "http:"), API_TOKEN)).isEqualTo(400);
    secrets.add(HexFormat.of().formatHex(API_TOKEN.getBytes(UTF_8)));
    nodes.get(1).destroyForcibly();
    sendRequest(
        "PUT", store.getEndpoint().resolve("/_control/faults"), "", "{\"unavailable\":true}");
    assertThat(fetchStatus("POST", commandUrl, API_TOKEN)).isIn(503, 504);
    waitUntil(() -> Files.readString(getLogFile(0)).contains("\"event\":\"refusal\""));
    killNodes();

    for (int index = 0; index < nodes.size(); index++) {
      List<String> values =
          Files.readAllLines(getLogFile(index)).stream()
              .map(JsonMapper.shared()::readTree)
              .flatMap(NodeSecurityIT::listValues)
              .toList();
      assertThat(values).contains(index == 0 ? "DEBUG" : "INFO");
      assertThat(String.join("\n", values)).doesNotContain(secrets);
    }
  }

  private static Stream<String> listValues(JsonNode json) {
    return json.isValueNode()
        ? Stream.of(json.asString(""))
        : json.valueStream().flatMap(NodeSecurityIT::listValues);
  }

  private List<Lease> readLeases() throws Exception {
    List<Lease> leases = new ArrayList<>();
    Matcher keys =
        Pattern.compile("<Key>(.*?)</Key>")
            .matcher(readBucket("?list-type=2&prefix=leases/").toStringUtf8());
    while (keys.find()) {
      leases.add(Frames.decode(keys.group(1), readBucket("/" + keys.group(1)), Lease.parser()));
    }
    return leases;
  }

  private ByteString readBucket(String suffix) throws Exception {
    return ByteString.copyFrom(
        sendRequest("GET", store.getEndpoint().resolve("/cellfleet" + suffix), "", "").body());
  }

  private void startNode(int index) throws IOException {
    var builder =
        TestProcesses.buildNodeCommand(
            "n" + index,
            ports,
            index,
            "--bucket=s3://cellfleet",
            "--endpoint=" + store.getEndpoint(),
            "--listen=127.0.0.1:0",
            "--tls-certificate=" + directory.resolve("tls.pem"),
            "--tls-key=" + directory.resolve("tls.pem"),
            "--log-format=json",
            "--warm-up=0");
    builder.environment().putAll(SECRET_VARIABLES);
    builder.environment().putAll(Map.of("CELLFLEET_LOG_LEVEL", "trace", "JAVA_OPTS", "-Xmx128m"));
    nodes.add(builder.redirectError(getLogFile(index).toFile()).start());
  }

  private Path getLogFile(int index) {
    return directory.resolve("n" + index + ".log");
  }

  private String getAdminUrl(int index) {
    return "https://127.0.0.1:" + ports.getAdminUrl(index).getPort();
  }

  private int fetchStatus(String method, String url, String token) throws Exception {
    return sendRequest(
            method, URI.create(url), token, method.equals("GET") ? "" : "{\"quantity\":1}")
        .statusCode();
  }

  private HttpResponse<byte[]> sendRequest(String method, URI url, String token, String body)
      throws Exception {
    return client.send(
        HttpRequest.newBuilder(url)
            .header("Authorization", "Bearer " + token)
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .build(),
        HttpResponse.BodyHandlers.ofByteArray());
  }

  private static void waitUntil(Callable<Boolean> condition) {
    await()
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptionsInstanceOf(IOException.class)
        .until(condition);
  }
}
