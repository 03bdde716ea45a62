package io.cellfleet.server;

import static io.cellfleet.server.testing.RawHttpClient.fetchResponse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cellfleet.core.base.config.Tuning;
import io.cellfleet.examples.Inventory;
import io.cellfleet.executor.Application;
import io.cellfleet.server.eventloop.PauseDetector;
import io.cellfleet.server.http.BearerToken;
import io.cellfleet.server.s3.BucketLocation;
import io.cellfleet.server.s3.S3ObjectStore;
import io.cellfleet.server.testing.RawHttpClient.Response;
import io.cellfleet.server.testing.TestConfigs;
import io.cellfleet.store.LocalStore;
import io.cellfleet.store.LocalStoreConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Three complete nodes and the local store in one process, driven over HTTP. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class FleetIntegrationTest {
  private static final List<String> NODE_IDS = List.of("n1", "n2", "n3");
  private static final int CELL_COUNT = 20;
  private static final Duration CONVERGENCE_TIMEOUT = Duration.ofSeconds(30);

  private final SequencedMap<String, NodeServer> servers = new LinkedHashMap<>();
  private LocalStore store;
  private Path examplesJar;

  @BeforeEach
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void startFleet(@TempDir Path directory) throws Exception {
    examplesJar = packageExamples(directory);
    store = LocalStore.start(LocalStoreConfig.createDefault());
    for (String nodeId : NODE_IDS) {
      bindServer(nodeId, "v1");
    }
    servers.values().stream().map(NodeServer::startNode).toList().forEach(CompletableFuture::join);
  }

  @AfterEach
  void stopFleet() throws IOException {
    servers.values().forEach(NodeServer::close);
    store.close();
  }

  @Test
  void looksUpLatestStateThroughEveryNode() throws IOException {
    int version = 0;
    for (NodeServer server : servers.values()) {
      Response write = addStock(servers.firstEntry().getValue(), 0, "key" + ++version);
      var cell =
          fetchResponse(server.getAdminAddress(), "GET /v1/fleet/cell?type=inventory&id=0", "")
              .parseJson();

      assertThat(cell.get("version").asInt()).isEqualTo(version);
      assertThat(cell.get("owner").asString()).isEqualTo(write.headers().get("Cell-Owner"));
      assertThat(cell.at("/values/entries/0/json").asString()).contains(Integer.toString(version));
    }
  }

  @Test
  void refusesInvalidLookup() throws IOException {
    var address = servers.firstEntry().getValue().getAdminAddress();
    for (String query :
        List.of(
            "",
            "type=cart",
            "id=1",
            "type=cart&id=%FF",
            "type=cart&id=%",
            "type=cart&id=1&id=2",
            "type=cart&id=1&limit=5",
            "type=a/b&id=1")) {
      assertThat(fetchResponse(address, "GET /v1/fleet/cell?" + query, "").status())
          .as(query)
          .isEqualTo(400);
    }
  }

  @Test
  void servesOneCellThroughEveryNode() throws IOException {
    Set<String> owners = new HashSet<>();
    int version = 0;
    for (NodeServer server : servers.values()) {
      Response response = addStock(server, 0, "key" + ++version);
      assertStock(response, version);
      owners.add(response.headers().get("Cell-Owner"));
      assertThat(response.headers()).doesNotContainKey("Idempotent-Replayed");
      Response repeat = addStock(server, 0, "key1");
      assertStock(repeat, 1);
      assertThat(repeat.headers()).containsEntry("Idempotent-Replayed", "true");
    }
    assertThat(NODE_IDS).containsAll(owners);

    for (NodeServer server : servers.values()) {
      assertStock(getStock(server, 0), version);
      String reserve = "POST /v1/cells/inventory/0/reserveStock";
      Response rejected = fetchResponse(server.getCellAddress(), reserve, "{\"quantity\":9}");
      assertThat(rejected.status()).isEqualTo(409);
      assertThat(rejected.parseJson().get("code").asString()).isEqualTo("insufficient_stock");
      Response reused =
          fetchResponse(
              server.getCellAddress(), reserve, "{\"quantity\":1}", "Idempotency-Key: key1");
      assertThat(reused.status()).isEqualTo(422);
    }
  }

  @Test
  void refusesNothingAndKeepsEveryWriteThroughRollingRestart() throws IOException {
    String fleetId = awaitCommonFleetId();
    int version = 1;
    addStockToEveryCell(version);
    for (String nodeId : NODE_IDS) {
      try (NodeServer old = servers.remove(nodeId)) {
        await()
            .atMost(CONVERGENCE_TIMEOUT)
            .until(
                () -> fetchResponse(old.getAdminAddress(), "GET /v1/fleet/rollout-gate", ""),
                gate -> gate.status() == 200);
        Thread shutdown = Thread.ofPlatform().start(old::stopGracefully);
        while (shutdown.isAlive()) {
          addStockToEveryCell(++version);
        }
        Response report = fetchResponse(old.getAdminAddress(), "GET /v1/node", "");
        assertThat(report.parseJson().get("state").asString()).isEqualTo("stopped");
      }
      bindServer(nodeId, "v2").startNode().join();
      assertThat(awaitCommonFleetId()).isEqualTo(fleetId);
    }

    for (int cell = 0; cell < CELL_COUNT; cell++) {
      assertStock(getStock(servers.lastEntry().getValue(), cell), version);
      assertStock(addStock(servers.lastEntry().getValue(), cell, "key1"), 1);
    }
  }

  @Test
  void recoversWritesAfterOwnerCrashesAndAfterWholeFleetCrashes() throws IOException {
    Response rejection = reserveStock(servers.get("n1"));
    assertThat(rejection.headers())
        .containsEntry("Cell-Rejection-Recorded", "true")
        .doesNotContainKey("Idempotent-Replayed");
    addStockToEveryCell(1);
    servers.remove(getStock(servers.get("n1"), 0).headers().get("Cell-Owner")).close();
    assertRecoveredStock(1);

    addStockToEveryCell(2);
    String fleetId = awaitCommonFleetId();
    String leaseVersion = getLeaseVersion();
    servers.values().forEach(NodeServer::close);
    servers.clear();
    bindServer("n4", "v1").startNode().join();
    assertRecoveredStock(2);
    assertThat(awaitCommonFleetId()).isNotEqualTo(fleetId);
    assertThat(isSuccessorOf(fleetId)).isTrue();
    assertThat(isSuccessorOf(fleetId + "&previousLeaseVersion=" + leaseVersion)).isTrue();
    // A later renewal, which a copy of the bucket lacks.
    assertThat(isSuccessorOf(fleetId + "&previousLeaseVersion=" + leaseVersion + "000")).isFalse();
    // The same bucket name and prefix, but an incarnation of another store.
    assertThat(isSuccessorOf(fleetId.substring(0, 10) + "0".repeat(16) + fleetId.substring(26)))
        .isFalse();

    Response repeat = reserveStock(servers.get("n4"));
    assertThat(repeat.status()).isEqualTo(409);
    assertThat(repeat.body()).isEqualTo(rejection.body());
    assertThat(repeat.headers())
        .containsEntry("Cell-Version", "0")
        .containsEntry("Idempotent-Replayed", "true");
  }

  @Test
  void refusesCommandAfterItsDeadlineOnEveryNode() throws IOException {
    String request = "POST /v1/cells/inventory/0/addStock";
    String body = "{\"quantity\":1}";
    int version = 0;
    for (NodeServer server : servers.values()) {
      var address = server.getCellAddress();
      long dateSeconds =
          fetchResponse(address, "GET /v1/routes", "").parseJson().get("dateSeconds").asLong();

      Response late = fetchResponse(address, request, body, "Cell-Deadline: " + (dateSeconds - 60));
      Response timely =
          fetchResponse(address, request, body, "Cell-Deadline: " + (dateSeconds + 105));

      assertThat(late.status()).isEqualTo(503);
      assertThat(late.parseJson().get("code").asString()).isEqualTo("request_expired");
      assertStock(timely, ++version);
    }
  }

  private String getLeaseVersion() throws IOException {
    var address = servers.firstEntry().getValue().getCellAddress();
    return fetchResponse(address, "GET /v1/routes", "").parseJson().get("leaseVersion").asString();
  }

  private boolean isSuccessorOf(String fleetId) throws IOException {
    var address = servers.firstEntry().getValue().getCellAddress();
    return fetchResponse(address, "GET /v1/routes?previousFleetId=" + fleetId, "")
        .parseJson()
        .get("isSuccessor")
        .asBoolean();
  }

  private String awaitCommonFleetId() {
    return await()
        .atMost(CONVERGENCE_TIMEOUT)
        .until(this::fetchFleetIds, ids -> ids.size() == 1)
        .iterator()
        .next();
  }

  private Set<String> fetchFleetIds() throws IOException {
    Set<String> ids = new HashSet<>();
    for (NodeServer server : servers.values()) {
      Response routes = fetchResponse(server.getCellAddress(), "GET /v1/routes", "");
      ids.add(routes.parseJson().get("fleetId").asString());
    }
    return ids;
  }

  private static Response reserveStock(NodeServer server) throws IOException {
    String request = "POST /v1/cells/inventory/0/reserveStock";
    return fetchResponse(
        server.getCellAddress(), request, "{\"quantity\":1}", "Idempotency-Key: reservation");
  }

  private NodeServer bindServer(String nodeId, String appVersion) throws IOException {
    var factory =
        new FleetNodeFactory(
            Application.load(List.of(examplesJar)),
            loop ->
                new S3ObjectStore(
                    loop, BucketLocation.parse("s3://cellfleet/test"), store.getEndpoint()),
            ports -> TestConfigs.createNodeConfig(nodeId, appVersion, ports, Tuning.DEFAULT));
    ServerConfig config =
        TestConfigs.createServerConfig(
            BearerToken.NONE, Duration.ofMillis(200), PauseDetector.DEFAULT_THRESHOLD);
    servers.put(nodeId, NodeServer.bind(config, factory));
    return servers.get(nodeId);
  }

  private void addStockToEveryCell(int expectedVersion) throws IOException {
    NodeServer server = servers.firstEntry().getValue();
    for (int cell = 0; cell < CELL_COUNT; cell++) {
      assertStock(addStock(server, cell, "key" + expectedVersion), expectedVersion);
    }
  }

  /** Allows retryable errors, but the first answer for each cell must be current. */
  private void assertRecoveredStock(int expected) {
    for (int index = 0; index < CELL_COUNT; index++) {
      int cell = index;
      Response answer =
          await()
              .atMost(CONVERGENCE_TIMEOUT)
              .pollDelay(Duration.ZERO)
              .until(
                  () -> getStock(servers.firstEntry().getValue(), cell),
                  response -> !response.headers().containsKey("Retry-After"));
      assertStock(answer, expected);
    }
  }

  private static Response addStock(NodeServer server, int cell, String key) throws IOException {
    String request = "POST /v1/cells/inventory/" + cell + "/addStock";
    return fetchResponse(
        server.getCellAddress(), request, "{\"quantity\":1}", "Idempotency-Key: " + key);
  }

  private static Response getStock(NodeServer server, int cell) throws IOException {
    return fetchResponse(
        server.getCellAddress(), "GET /v1/cells/inventory/" + cell + "/getStock", "");
  }

  /** Every write adds 1, so the stock equals the version. */
  private static void assertStock(Response response, int expected) {
    assertThat(response.body()).isEqualTo("{\"available\":" + expected + "}");
    assertThat(response.headers()).containsEntry("Cell-Version", Integer.toString(expected));
  }

  /** Returns the examples as a JAR. Before Maven's package phase they are a directory. */
  private static Path packageExamples(Path outputDirectory) throws Exception {
    Path classes =
        Path.of(Inventory.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    if (!Files.isDirectory(classes)) {
      return classes;
    }
    Path jar = outputDirectory.resolve("examples.jar");
    String[] arguments = {"-cf", jar.toString(), "-C", classes.toString(), "."};
    assertThat(ToolProvider.findFirst("jar").orElseThrow().run(System.out, System.err, arguments))
        .isZero();
    return jar;
  }
}
