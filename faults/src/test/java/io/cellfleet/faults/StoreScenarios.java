package io.cellfleet.faults;

import io.cellfleet.bench.fleet.Polling;
import io.cellfleet.bench.history.EventType;
import java.net.URI;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The store fails for all nodes. */
class StoreScenarios extends FleetScenario {
  @Test
  @Tag("ci")
  void survivesShortOutages() throws Exception {
    startFleet();
    injectFault("unavailable", true, 1);
    injectFault("unavailable", true, 5);
  }

  @Test
  void survivesLongOutage() throws Exception {
    startFleet();
    injectFault("unavailable", true, 60);
  }

  @Test
  @Tag("ci")
  void survivesLostResponsesAndErrors() throws Exception {
    startFleet();
    injectFault("lostResponseRate", 0.2, 15);
    injectFault("errorRate", 0.3, 15);
  }

  @ParameterizedTest
  @CsvSource({"lostResponseRate,0.2", "errorRate,0.3"})
  void deploysAndRecoversOnFailingStore(String fault, double rate) throws Exception {
    startFleet();
    fleet.getStore().setFaults(Map.of(fault, rate));
    runSteps("deploy");
    crashLargestOwner(fleet.getNodes());
  }

  @Test
  void keepsPromisesOnMinio() throws Exception {
    startMinio();
    startFleet();
    permitFencing(List.of(fleet.getNodes().getFirst()));
    load.setDirectTarget(fleet.getNodes().getFirst().getAddress());
    fleet.getProcesses().pauseNodes(List.of("node0"), Duration.ofSeconds(10), () -> {});
    expectService("SIGCONT", history.getTimeUs(), fleet.getNodes());
    load.setDirectTarget(null);
    runSteps("deploy");
    crashLargestOwner(fleet.getNodes());
    injectFault("unavailable", true, 5);
    injectFault("lostResponseRate", 0.2, 10);
    injectFault("errorRate", 0.3, 10);
  }

  private void injectFault(String name, Object value, int seconds) throws Exception {
    fleet.getStore().setFaults(Map.of(name, value));
    history.recordEvent(
        name.equals("unavailable") ? EventType.STORE_CUT : EventType.STORE_DEGRADED, "");
    Thread.sleep(Duration.ofSeconds(seconds));
    long endUs = history.getTimeUs();
    history.recordEvent(EventType.STORE_RESTORED, "");
    fleet.getStore().resetFaults();
    fleet.waitUntilReady(fleet.getNodes());
    expectService(
        "the end of %d s with %s=%s".formatted(seconds, name, value), endUs, fleet.getNodes());
    runSteps("steady:6s");
  }

  private void startMinio() throws Exception {
    settings.upstream = URI.create("http://127.0.0.1:" + Host.allocatePorts());
    Files.createDirectories(directory.resolve("minio/cellfleet"));
    var builder =
        new ProcessBuilder(
            System.getenv().getOrDefault("MINIO_BINARY", "minio"),
            "server",
            "--quiet",
            "--address=" + settings.upstream.getAuthority(),
            "--certs-dir=certs",
            "minio");
    builder
        .environment()
        .putAll(
            Map.of(
                "MINIO_ROOT_USER",
                "test",
                "MINIO_ROOT_PASSWORD",
                "testsecret",
                "MINIO_UPDATE",
                "off",
                "MINIO_BROWSER",
                "off",
                "MINIO_CALLHOME_ENABLE",
                "off"));
    Process minio =
        builder
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("minio.log").toFile())
            .start();
    resources.register(minio::destroyForcibly);
    Polling.waitUntil(
        "MinIO is ready",
        Duration.ofMinutes(1),
        () -> {
          settings.upstream.resolve("/minio/health/cluster").toURL().openStream().close();
          return true;
        });
  }
}
