package io.cellfleet.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the Kubernetes readiness probe against a stub admin API, whose gate can stay closed. */
class ReadinessProbeIT {
  @TempDir private Path directory;
  private HttpServer server;
  private volatile boolean nodeReady = true;
  private volatile boolean gateOpen;
  private volatile boolean fleetAvailable = true;
  private volatile long peerStartSeconds = 1;
  private volatile String peerVersion = "v2";

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    addRoute("/readyz", () -> nodeReady, () -> "ok");
    addRoute("/v1/fleet/rollout-gate", () -> gateOpen, () -> "the reasons");
    addRoute(
        "/v1/fleet",
        () -> fleetAvailable,
        () ->
            """
            {"nodes": [{"nodeId": "self", "state": "ready", "startDateSeconds": 1000, "appVersion": "v2"},
                       {"nodeId": "peer", "state": "ready", "startDateSeconds": %d,
                        "appVersion": "%s", "versionStartDateSeconds": 1},
                       {"nodeId": "crashed", "state": "unreachable", "startDateSeconds": 1}]}
            """
                .formatted(peerStartSeconds, peerVersion));
    server.start();
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @Test
  void newPodOfRunningFleetWaitsForGateWithoutTimeout() throws Exception {
    assertThat(runProbe().stdout()).contains("the reasons");
    expireColdStartTimeout();
    assertThat(runProbe().exitCode()).isNotZero();

    gateOpen = true;

    assertThat(runProbe().exitCode()).isZero();
  }

  @Test
  void servingPodIgnoresGateButNotItsOwnState() throws Exception {
    gateOpen = true;
    runProbe();

    gateOpen = false;
    assertThat(runProbe().exitCode()).isZero();
    nodeReady = false;
    assertThat(runProbe().exitCode()).isNotZero();
  }

  @Test
  void coldStartBecomesReadyAfterTimeoutAlthoughGateIsClosed() throws Exception {
    peerStartSeconds = 990;
    expireColdStartTimeout();

    assertThat(runProbe().exitCode()).isZero();
  }

  @Test
  void doesNotAssumeColdStartWhenNodeOfOlderVersionHasRejoined() throws Exception {
    peerStartSeconds = 2_000;
    peerVersion = "v1";
    expireColdStartTimeout();

    assertThat(runProbe().exitCode()).isNotZero();
  }

  @Test
  void doesNotAssumeColdStartWhenFleetIsUnknown() throws Exception {
    peerStartSeconds = 990;
    fleetAvailable = false;
    expireColdStartTimeout();

    assertThat(runProbe().exitCode()).isNotZero();
  }

  private void expireColdStartTimeout() throws Exception {
    assertThat(runProbe().exitCode()).isNotZero();
    Files.setLastModifiedTime(
        directory.resolve("cellfleet-gate-waiting"), FileTime.from(Instant.now().minusSeconds(61)));
  }

  private CommandResult runProbe() throws Exception {
    return LocalPod.runReadinessProbe(
        Map.of(
            "CELLFLEET_NODE_ID",
            "self",
            "CELLFLEET_ADMIN_LISTEN",
            "0.0.0.0:" + server.getAddress().getPort(),
            "CELLFLEET_ADMIN_TOKEN",
            LocalPod.ADMIN_TOKEN,
            "TMPDIR",
            directory.toString()));
  }

  private void addRoute(String path, BooleanSupplier succeeds, Supplier<String> body) {
    server.createContext(
        path,
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(succeeds.getAsBoolean() ? 200 : 503, 0);
            exchange.getResponseBody().write(body.get().getBytes(UTF_8));
          }
        });
  }
}
