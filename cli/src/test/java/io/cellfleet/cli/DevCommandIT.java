package io.cellfleet.cli;

import static io.cellfleet.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cellfleet.cli.dev.DevPorts;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/** Runs {@code bin/cellfleet dev} with real store and node processes. */
class DevCommandIT {
  private static final Set<Integer> RETRYABLE_STATUSES = Set.of(429, 503, 504);
  private static final int SIGKILL_EXIT_CODE = 137;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  @AutoClose private final HttpClient client = HttpClient.newHttpClient();

  @Test
  void everyNodeServesOneCellAndStateSurvivesDrainAndRestart() throws Exception {
    DevPorts ports = TestProcesses.findFreePorts(3);
    try (DevProcess dev = new DevProcess(directory, ports)) {
      dev.waitUntilReady();
      for (int nodeIndex = 0; nodeIndex < 3; nodeIndex++) {
        assertThat(addItem(ports, nodeIndex)).isEqualTo(nodeIndex + 1);
        assertThat(getQuantity(ports, (nodeIndex + 1) % 3)).isEqualTo(nodeIndex + 1);
      }

      String adminFlag = "--admin=" + ports.getAdminUrl(0);
      assertThat(runCommand("drain", adminFlag).stdout()).contains("Drained node-0");
      var report = runCommand("status", "--json", adminFlag).parseJson().at("/nodes/0");
      assertThat(report.required("state").asString()).isEqualTo("drained");
      assertThat(report.required("ownedShardCount").asInt()).isZero();
      assertThat(addItem(ports, 0)).isEqualTo(4);

      dev.getHandle().destroy();
      dev.waitForExit(0);
      assertThat(dev.readOutput()).endsWith("Stopping the fleet.\n");
    }

    try (DevProcess dev = new DevProcess(directory, ports)) {
      dev.waitUntilReady();
      for (int nodeIndex = 0; nodeIndex < 3; nodeIndex++) {
        assertThat(getQuantity(ports, nodeIndex)).isEqualTo(4);
      }

      dev.getChild("node-1").destroyForcibly();
      dev.waitForOutput("Running nodes: 2 of 3");
      assertThat(addItem(ports, 0)).isEqualTo(5);

      dev.getChild("store").destroyForcibly();
      dev.waitForExit(1);
      assertThat(dev.readOutput()).contains("stopped the fleet because store exited");
    }
  }

  @Test
  void sigkillLeavesNoOrphanAndLosesNoAcknowledgedWrite() throws Exception {
    DevPorts ports = TestProcesses.findFreePorts(1);
    for (int expectedQuantity = 1; expectedQuantity <= 2; expectedQuantity++) {
      try (DevProcess dev = new DevProcess(directory, ports)) {
        dev.waitUntilReady();
        assertThat(addItem(ports, 0)).isEqualTo(expectedQuantity);

        dev.getHandle().destroyForcibly();
        dev.waitForExit(SIGKILL_EXIT_CODE);
      }
    }
  }

  /** A terminal signals the whole process group, but the nodes need the store to drain. */
  @Test
  void childrenIgnoreTerminalSignals() throws Exception {
    DevPorts ports = TestProcesses.findFreePorts(1);
    try (DevProcess dev = new DevProcess(directory, ports)) {
      dev.waitUntilReady();
      String pids = dev.getChild("store").pid() + " " + dev.getChild("node-0").pid();
      String script = "kill -INT %s && kill -HUP %s".formatted(pids, pids);
      assertThat(new ProcessBuilder("sh", "-c", script).start().waitFor()).isZero();

      assertThat(addItem(ports, 0)).isEqualTo(1);
      assertThat(dev.getHandle().children()).hasSize(2);
    }
  }

  @Test
  void refusesDataDirectoryInUseAndStopsDuringStartUp() throws Exception {
    try (DevProcess first = new DevProcess(directory, TestProcesses.findFreePorts(1))) {
      first.waitForOutput("Starting the fleet");
      try (DevProcess second = new DevProcess(directory, TestProcesses.findFreePorts(1))) {
        second.waitForExit(1);
        assertThat(second.readOutput()).contains("--data-dir .cellfleet/dev is in use");
      }

      first.getHandle().destroy();
      first.waitForExit(0);
    }
  }

  @Test
  void namesPortThatIsInUse() throws Exception {
    DevPorts ports = TestProcesses.findFreePorts(3);
    int port = ports.getAdminUrl(2).getPort();
    try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
        DevProcess dev = new DevProcess(directory, ports)) {
      dev.waitForExit(1);
      assertThat(dev.readOutput()).contains(port + " for the admin API of node-2", "--port");
    }
  }

  @Test
  void showsErrorOfNodeThatFailsToStart() throws Exception {
    Files.writeString(directory.resolve("invalid.jar"), "not a jar");
    try (DevProcess dev =
        new DevProcess(directory, TestProcesses.findFreePorts(1), "--app=invalid.jar")) {
      dev.waitForExit(1);
      assertThat(dev.readOutput())
          .containsPattern("cellfleet node: .*invalid.jar")
          .contains("stopped the fleet because node-0 exited");
    }
  }

  /** Sends what {@code curl -d} sends, and returns the new quantity. */
  private int addItem(DevPorts ports, int nodeIndex) {
    return requestQuantity(
        createRequest(ports, nodeIndex, "addItem")
            .header("Content-Type", "application/x-www-form-urlencoded")
            .header("Idempotency-Key", UUID.randomUUID().toString())
            .POST(BodyPublishers.ofString("{\"sku\": \"tea\", \"quantity\": 1}"))
            .build());
  }

  private int getQuantity(DevPorts ports, int nodeIndex) {
    return requestQuantity(createRequest(ports, nodeIndex, "getItem?sku=tea").build());
  }

  private static HttpRequest.Builder createRequest(DevPorts ports, int nodeIndex, String method) {
    return HttpRequest.newBuilder(
            ports.getCellUrl(nodeIndex).resolve("/v1/cells/cart/alice/" + method))
        .version(HttpClient.Version.HTTP_1_1);
  }

  private int requestQuantity(HttpRequest request) {
    HttpResponse<String> response =
        await()
            .atMost(Duration.ofMinutes(1))
            .until(
                () -> client.send(request, BodyHandlers.ofString()),
                attempt -> !RETRYABLE_STATUSES.contains(attempt.statusCode()));
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return JsonMapper.shared().readTree(response.body()).required("quantity").asInt();
  }
}
