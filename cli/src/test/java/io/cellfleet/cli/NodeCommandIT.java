package io.cellfleet.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cellfleet.cli.dev.DevPorts;
import io.cellfleet.store.LocalStore;
import io.cellfleet.store.LocalStoreConfig;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Runs {@code bin/cellfleet node} with the launcher's JVM options and a small heap. */
@Timeout(180)
class NodeCommandIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  @AutoClose
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  @AutoClose private LocalStore store;
  private DevPorts ports;
  private Process node;
  private Path logFile;

  @AfterEach
  void killNode() {
    node.destroyForcibly().onExit().join();
  }

  @Test
  void warmUpAffectsNeitherCellsNorMetricsNorLog() throws Exception {
    startNode("--warm-up=4s");
    waitUntil(() -> fetchAdminRoute("/readyz").statusCode() == 200);

    assertThat(fetchAdminRoute("/metrics").body().lines())
        .filteredOn(line -> line.startsWith("cellfleet_request_duration_seconds_count"))
        .isNotEmpty()
        .allMatch(line -> line.endsWith(" 0"));
    assertThat(queryCell("cart/hot/listItems").headers().firstValue("Cell-Version")).hasValue("0");
    node.destroy();
    assertThat(waitForExit(0)).containsOnlyOnce("Joined as").doesNotContain("warm-up", "ERROR");
    assertThat(listKeys()).filteredOn(key -> key.startsWith("leases/")).hasSize(1);
  }

  @Test
  void storesOnlyItsJoinDuringWarmUpAndRetiresAtSigterm() throws Exception {
    startNode("--warm-up=1h");
    waitUntil(() -> listKeys().stream().anyMatch(key -> key.startsWith("members/")));
    JsonNode report = JsonMapper.shared().readTree(fetchAdminRoute("/v1/node").body());
    String incarnation = report.required("incarnation").asString();
    assertThat(report.required("ownedShardCount").asInt()).isZero();
    assertThat(fetchAdminRoute("/readyz").statusCode()).isEqualTo(503);

    node.destroy();

    assertThat(waitForExit(0)).contains("it has retired").doesNotContain("warm-up", "ERROR");
    assertThat(listKeys())
        .filteredOn(
            key -> !key.matches("probes/.*|settings|(members|versions/leases)/" + incarnation))
        .containsExactlyInAnyOrder("leases/" + incarnation, "origin", "schema", "shards/s");
  }

  @Test
  void survivesAllocationLargerThanHeapInCellCode() throws Exception {
    startAllocatingNode();

    for (String method : List.of("allocateArray", "allocateInJdk")) {
      String cell = "allocating/" + method;
      assertThat(queryCell(cell + "/" + method).body()).contains("cell_memory_exceeded");
      assertThat(queryCell(cell + "/allocateNothing").body()).contains("cell_quarantined");
      assertThat(queryCell("allocating/other/allocateNothing").statusCode()).isEqualTo(200);
    }
    node.destroy();
    assertThat(waitForExit(0)).containsOnlyOnce("Joined as");
  }

  @Test
  void exitsAfterOutOfMemoryErrorOutsideCellCode() throws Exception {
    startAllocatingNode();

    // Each call quarantines its cell.
    waitUntil(() -> {
      if (node.isAlive()) {
        queryCell("allocating/" + UUID.randomUUID() + "/leakMemory");
      }
      return !node.isAlive();
    });

    assertThat(waitForExit(1)).contains("exiting after an OutOfMemoryError");
  }

  @Test
  void refusesNodeWithoutApplicationEvenIfFleetHasExampleTypeNames() throws Exception {
    Path launcher = Path.of(System.getProperty("cellfleet.launcher"));
    startNode(
        "--warm-up=0",
        "--app=" + launcher.resolveSibling("../examples/target/cellfleet-examples.jar"));
    Process firstNode = node;
    try {
      waitUntil(() -> fetchAdminRoute("/readyz").statusCode() == 200);

      launchNode("n2", "--warm-up=0");

      assertThat(waitForExit(1))
          .contains(
              "node n1 has the cell types [calendar, cart, inventory], and this node has no application");
    } finally {
      firstNode.destroyForcibly().onExit().join();
    }
  }

  private void startAllocatingNode() throws IOException {
    startNode(
        "--warm-up=0",
        "--app=" + TestProcesses.writeApplicationJar(directory, AllocatingCell.class));
    waitUntil(() -> queryCell("allocating/other/allocateNothing").statusCode() == 200);
  }

  private void startNode(String... extraArguments) throws IOException {
    store = LocalStore.start(LocalStoreConfig.createDefault());
    launchNode("n1", extraArguments);
  }

  private void launchNode(String nodeId, String... extraArguments) throws IOException {
    logFile = directory.resolve(nodeId + ".log");
    ports = TestProcesses.findFreePorts(1);
    var builder =
        TestProcesses.buildNodeCommand(
            nodeId,
            ports,
            0,
            "--bucket=s3://cellfleet",
            "--endpoint=" + store.getEndpoint(),
            "--listen=" + ports.getCellUrl(0).getPort(),
            "--shutdown-delay=0");
    builder.command().addAll(List.of(extraArguments));
    builder.environment().put("JAVA_OPTS", "-Xmx128m");
    node = builder.redirectErrorStream(true).redirectOutput(logFile.toFile()).start();
  }

  /** Returns the node's output. */
  private String waitForExit(int expectedExitCode) throws IOException {
    waitUntil(() -> !node.isAlive());
    String output = Files.readString(logFile);
    assertThat(node.exitValue()).as(output).isEqualTo(expectedExitCode);
    return output;
  }

  private static void waitUntil(Callable<Boolean> condition) {
    await().atMost(TIMEOUT).ignoreExceptionsInstanceOf(IOException.class).until(condition);
  }

  private List<String> listKeys() throws Exception {
    return Pattern.compile("<Key>(.*?)</Key>")
        .matcher(fetchUrl(store.getEndpoint().resolve("/cellfleet?list-type=2")).body())
        .results()
        .map(match -> match.group(1))
        .toList();
  }

  private HttpResponse<String> queryCell(String path) throws Exception {
    return fetchUrl(ports.getCellUrl(0).resolve("/v1/cells/" + path));
  }

  private HttpResponse<String> fetchAdminRoute(String path) throws Exception {
    return fetchUrl(ports.getAdminUrl(0).resolve(path));
  }

  private HttpResponse<String> fetchUrl(URI url) throws Exception {
    return client.send(HttpRequest.newBuilder(url).build(), BodyHandlers.ofString());
  }
}
