package io.cellfleet.cli;

import static com.google.common.base.Strings.nullToEmpty;
import static io.cellfleet.cli.CommandResult.runCommand;
import static io.cellfleet.cli.NodeJson.createNode;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterators;
import io.netty.pkitesting.CertificateBuilder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.node.ObjectNode;

/** Runs {@code status} and {@code drain} against a stub of the admin API. */
class OperatorCommandsTest {
  private static final String OPEN_GATE = "{\"reasons\": []}";

  @AutoClose private StubServer server;
  private Map<String, String> environment;

  @BeforeEach
  void startServer() throws IOException {
    server = new StubServer();
    environment = Map.of("CELLFLEET_ADMIN", server.getAddress(), "CELLFLEET_ADMIN_TOKEN", "valid");
  }

  @Test
  void statusPrintsNodesInNaturalOrderAndReasonsForClosedGate() {
    addFleet("draining");
    addRoute("/v1/fleet/rollout-gate", 503, "{\"reasons\": [\"node-10 is draining\"]}");

    CommandResult result = runCommand(environment, "status");

    assertThat(result.exitCode()).isZero();
    assertThat(result.stdout())
        .containsIgnoringWhitespaces(
            "node-7 ready v2 a 16 7000 1.5 MiB / 512.0 MiB 0 - node-10 draining v1")
        .contains("Nodes: 1 on v1, 1 on v2", "Rollout gate: closed\n  node-10 is draining");
  }

  @Test
  void statusWarnsOnlyOfNodeWhoseKeyMemoryWillRunOut() {
    ObjectNode growing = createNode("n1", "ready", "v1");
    growing
        .putObject("gauges")
        .put("key_memory_remaining_seconds", 18_000)
        .put("key_filter_bytes", 100 << 20)
        .put("key_filter_limit_bytes", 300 << 20);
    ObjectNode steady = createNode("n2", "ready", "v1");
    steady.putObject("gauges").put("key_memory_remaining_seconds", -1);
    addRoute("/v1/fleet", 200, NodeJson.encodeFleet("n1", List.of(growing, steady)));
    addRoute("/v1/fleet/rollout-gate", 200, OPEN_GATE);

    CommandResult result = runCommand(environment, "status");

    assertThat(result.exitCode()).isZero();
    assertThat(result.stdout())
        .contains("n1 may refuse new idempotency keys in 300 minutes", "100.0 MiB of 300.0 MiB")
        .containsOnlyOnce("may refuse");
  }

  @Test
  void statusReadsNoRecordOfBucketThroughNodeWithLapsedLease() {
    ObjectNode node = createNode("n1", "lease_lapsed", "v1");
    addRoute("/v1/fleet", 200, NodeJson.encodeFleet("n1", List.of(node)));
    addRoute("/v1/fleet/rollout-gate", 503, "{\"reasons\": [\"Node n1 is not ready\"]}");
    var readCount = new AtomicInteger();
    for (String path : List.of("/v1/fleet/rollout", "/v1/restore/status")) {
      server.addRoute(
          path,
          _ -> {
            readCount.incrementAndGet();
            return new StubServer.Response(503, "{}");
          });
    }

    assertThat(runCommand(environment, "status").stdout())
        .contains("Restore: unknown, because n1 has not renewed its lease");
    assertThat(readCount).hasValue(0);
  }

  @Test
  void statusListsFailedNodeAndFailsOnlyForProblem() {
    String fleet =
        """
        {"servedBy": "n1", "nodes": [%s], "problems": [PROBLEMS], "failures": [
          {"nodeId": "n2", "incarnation": "i2", "appVersion": "v1", "zone": "b",
           "startDateSeconds": 1, "failureDateSeconds": 90, "rejoined": false}]}
        """
            .formatted(createNode("n1", "ready", "v1"));
    addRoute("/v1/fleet/rollout-gate", 200, OPEN_GATE);
    var problems = new AtomicReference<>("");
    server.addRoute(
        "/v1/fleet", _ -> new StubServer.Response(200, fleet.replace("PROBLEMS", problems.get())));

    CommandResult recovered = runCommand(environment, "status");
    problems.set("\"Damaged shards: 2\"");
    CommandResult damaged = runCommand(environment, "status");

    assertThat(recovered.exitCode()).isZero();
    assertThat(recovered.stdout())
        .containsIgnoringWhitespaces("n2 failed v1 b")
        .contains("Node n2 failed at 1970-01-01T00:01:30Z");
    assertThat(damaged.exitCode()).isEqualTo(1);
    assertThat(damaged.stdout()).contains("Damaged shards: 2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          2 | true  |      |      | 2 (finalized)
          1 | false | "n2" | "n1" | 1 (not finalized: the previous release runs on n2)
          1 | false |      | "n1" | 1 (not finalized: postponed by n1)
          1 | false |      |      | 1 (not finalized: that happens in about 420 s
          """)
  void statusShowsClusterVersion(
      int version, boolean finalized, String olderNodes, String postponingNodes, String expected) {
    addFleetWithClusterVersion(
        version, finalized, nullToEmpty(olderNodes), nullToEmpty(postponingNodes));
    addRoute("/v1/fleet/rollout-gate", 200, OPEN_GATE);

    assertThat(runCommand(environment, "status").stdout()).contains("Cluster version: " + expected);
  }

  @Test
  void finalizeOverridesPostponement() {
    addFleetWithClusterVersion(1, false, "", "\"n1\"");
    addRoute("/v1/cluster-version/finalize", 200, encodeClusterVersion(2, true, "", ""));

    CommandResult result = runCommand(environment, "finalize");

    assertThat(result.exitCode()).isZero();
    assertThat(result.stdout()).contains("Cluster version: 2 (finalized)");
  }

  @Test
  void finalizeWaitsUntilEveryShardIsUpgraded() {
    // The last shard has no owner, and so is in no view, until the fourth finalization.
    Iterator<Integer> format1ShardCounts =
        Iterators.concat(List.of(3, 2).iterator(), Iterators.cycle(0));
    Iterator<Boolean> awaitsUpgrade = List.of(true, true, true, false).iterator();
    server.addRoute(
        "/v1/fleet",
        _ -> new StubServer.Response(200, encodeFinalizedFleet(format1ShardCounts.next())));
    server.addRoute(
        "/v1/cluster-version/finalize",
        _ ->
            new StubServer.Response(
                200,
                encodeClusterVersion(2, true, "", "")
                    .replace("{", "{\"awaitsShardUpgrade\": " + awaitsUpgrade.next() + ", ")));

    assertThat(runCommand(environment, "finalize").exitCode()).isZero();
    assertThat(awaitsUpgrade).isExhausted();
  }

  @Test
  void finalizeWaitsUntilOwnersKnowOfUpgradeInBucket() {
    // The first view precedes the finalization.
    Iterator<Integer> format1ShardCounts = List.of(3, 2, 1, 0).iterator();
    server.addRoute(
        "/v1/fleet",
        _ -> new StubServer.Response(200, encodeFinalizedFleet(format1ShardCounts.next())));
    addRoute("/v1/cluster-version/finalize", 200, encodeClusterVersion(2, true, "", ""));

    assertThat(runCommand(environment, "finalize").exitCode()).isZero();
    assertThat(format1ShardCounts).isExhausted();
  }

  @Test
  void statusCountsShardsThatFinalizationHasNotUpgraded() {
    addRoute("/v1/fleet", 200, encodeFinalizedFleet(57));
    addRoute("/v1/fleet/rollout-gate", 200, OPEN_GATE);

    assertThat(runCommand(environment, "status").stdout())
        .contains("Cluster version: 2 (finalized), but 57 shards have yet to be upgraded");
  }

  @Test
  void finalizeNamesNodeOfPreviousReleaseThatAnswers() {
    addRoute(
        "/v1/fleet", 200, NodeJson.encodeFleet("n1", List.of(createNode("n1", "ready", "v1"))));

    CommandResult result = runCommand(environment, "finalize");

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.stderr()).hasLineCount(1).contains("the previous release runs on n1");
  }

  private void addFleetWithClusterVersion(
      int version, boolean finalized, String olderNodes, String postponingNodes) {
    addRoute(
        "/v1/fleet",
        200,
        encodeFleet(
            createNode("n1", "ready", "v1"),
            encodeClusterVersion(version, finalized, olderNodes, postponingNodes)));
  }

  private static String encodeFinalizedFleet(int format1ShardCount) {
    ObjectNode node = createNode("n1", "ready", "v1");
    node.putObject("gauges").put("format_1_shards", format1ShardCount);
    return encodeFleet(node, encodeClusterVersion(2, true, "", ""));
  }

  private static String encodeFleet(ObjectNode node, String clusterVersion) {
    return """
    {"servedBy": "n1", "nodes": [%s], "failures": [], "problems": [], "clusterVersion": %s}
    """
        .formatted(node, clusterVersion);
  }

  private static String encodeClusterVersion(
      int version, boolean finalized, String olderNodes, String postponingNodes) {
    return """
    {"version": %d, "finalized": %b, "previousReleaseNodes": [%s], "postponingNodes": [%s],
     "remainingSeconds": 420}
    """
        .formatted(version, finalized, olderNodes, postponingNodes);
  }

  @Test
  void statusOfDrainedNodeShowsUnknownGateLightTrafficAndNoRowOfRejoinedNode() {
    var node = createNode("n1", "drained", "v1");
    node.putObject("gauges")
        .put("owner_command_responses", 1)
        .put("owner_command_p99_microseconds", 40_000);
    addRoute(
        "/v1/fleet",
        200,
        """
        {"servedBy": "n1", "nodes": [%s], "problems": [], "failures": [
          {"nodeId": "n2", "incarnation": "i2", "appVersion": "v1", "zone": "b",
           "startDateSeconds": 1, "failureDateSeconds": 90, "rejoined": true}]}
        """
            .formatted(node));
    addRoute("/v1/fleet/rollout-gate", 503, "{\"reasons\": [\"Node n1 is not ready\"]}");

    assertThat(runCommand(environment, "status").stdout())
        .contains("Rollout gate: unknown", "and has rejoined")
        .containsIgnoringWhitespaces("<1 40 ms")
        .doesNotContainPattern("n2 +failed +v1");
  }

  @Test
  void statusUsesFallbackAddressAndFailsWhenNodeIsUnreachable() throws IOException {
    addFleet("unreachable");
    addRoute("/v1/fleet/rollout-gate", 200, OPEN_GATE);
    try (ServerSocket unresponsive = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      String addresses = unresponsive.getLocalPort() + "," + server.getAddress();

      CommandResult result =
          runCommand(environment, "status", "--json", "--timeout=5s", "--admin", addresses);

      assertThat(result.parseJson().at("/nodes/0/nodeId").asString()).isEqualTo("node-7");
      assertThat(result.parseJson().at("/rolloutGate/open").asBoolean()).isTrue();
      assertThat(result.exitCode()).isEqualTo(1);
      assertThat(result.stderr()).hasLineCount(1).contains("1 of 2 nodes are unreachable: node-10");
    }
  }

  @Test
  void trustsPrivateCertificateOnlyWithCaCertificate(@TempDir Path directory) throws Exception {
    var certificate =
        new CertificateBuilder()
            .subject("CN=test")
            .addSanIpAddress("127.0.0.1")
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
    server.close();
    server = StubServer.startWithTls(certificate);
    addFleet("ready");
    String admin = "--admin=https://" + server.getAddress();
    String authority =
        "--ca-certificate="
            + Files.writeString(directory.resolve("ca.pem"), certificate.getCertificatePEM());

    assertThat(runCommand(environment, "status", admin, authority).stdout()).contains("node-7");
    assertThat(runCommand(environment, "status", admin).stderr())
        .contains("TLS handshake", "--ca-certificate");
    assertThat(
            runCommand(environment, "status", "--admin=" + server.getAddress(), authority).stderr())
        .contains("expected https://");
  }

  @Test
  void flagOverridesEnvironmentAndWrongTokenIsExplained() {
    addRoute("/v1/node/drain", 200, createNode("node-7", "drained", "v1").toString());

    CommandResult result = runCommand(environment, "drain", "--admin-token=invalid");

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.stderr()).hasLineCount(1).contains("401", "CELLFLEET_ADMIN_TOKEN");
  }

  @Test
  void drainFailsWhenAnotherKindOfServerAnswers200() {
    addRoute("/v1/node/drain", 200, "<html></html>");

    CommandResult result = runCommand(environment, "drain");

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.stdout()).isEmpty();
    assertThat(result.stderr()).contains("--admin-listen");
  }

  private void addFleet(String peerState) {
    addRoute(
        "/v1/fleet",
        200,
        NodeJson.encodeFleet(
            "node-7",
            List.of(createNode("node-10", peerState, "v1"), createNode("node-7", "ready", "v2"))));
  }

  private void addRoute(String path, int status, String body) {
    server.addRoute(
        path,
        exchange ->
            new StubServer.Response(
                "Bearer valid".equals(exchange.getRequestHeaders().getFirst("Authorization"))
                    ? status
                    : 401,
                body));
  }
}
