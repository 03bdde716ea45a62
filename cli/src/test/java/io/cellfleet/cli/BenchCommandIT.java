package io.cellfleet.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.bench.history.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Runs {@code bin/cellfleet bench} and {@code check} with real store and node processes. */
@Timeout(600)
class BenchCommandIT {
  private static final int PORT_COUNT = 10;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  @Test
  void keepsEveryPromiseThroughDeployKillAndPause() throws Exception {
    int basePort = findFreeBasePort();

    runCommand(
        "bench",
        "--nodes=3",
        "--cells=300",
        "--size-scale=0.2",
        "--rate=100",
        "--dormant-cells=3000",
        "--dormant-rate=2",
        "--seed-keys=true",
        "--new-cell-rate=1",
        "--checkout-rate=5",
        "--subscriptions=20",
        "--scenario=steady:2s,deploy+stutter:2s@1s,kill,pause:8s",
        "--base-port=" + basePort,
        "--output-dir=" + directory);

    JsonNode report = Json.MAPPER.readTree(directory.resolve("report.json"));
    assertThat(report.at("/check/promises").values())
        .hasSize(5)
        .allSatisfy(promise -> assertThat(promise.required("checkCount").asLong()).isPositive());
    assertThat(report.at("/steps/1/nodes/drains/count").asLong()).isEqualTo(3);
    assertThat(report.at("/steps/1/requests/eventDelays/count").asLong()).isPositive();
    assertThat(report.at("/steps/2/nodes/movesPerCell").asDouble()).isPositive();
    assertThat(report.at("/steps/3/requests/writes/maxMs").asDouble()).isGreaterThan(3_000);
    assertThat(report.at("/steps/3/requests/networkProbe/count").asLong()).isPositive();
    assertThat(
            report.required("steps").findValues("writeStages").stream()
                .flatMap(tails -> tails.findValuesAsString("name").stream()))
        .contains("store", "network");
    assertThat(report.required("faults").values())
        .allSatisfy(fault -> assertThat(fault.at("/failedCells/count").asLong()).isPositive())
        .extracting(fault -> fault.required("name").asString())
        .containsExactly("stutter", "kill", "pause");
    assertThat(directory.resolve("latency.svg")).isNotEmptyFile();
    JsonNode checkouts = Json.MAPPER.readTree(directory.resolve("checkouts.json"));
    assertThat(checkouts.required("providerRequestCount").asLong()).isPositive();
    assertThat(checkouts.required("violations")).isEmpty();
    assertThat(directory.resolve("cold-cells.txt"))
        .content()
        .containsPattern("dormant_read +[1-9]");
    assertThat(arePortsFree(basePort)).as("all child processes have ended").isTrue();
    runCommand("check", directory.toString());
  }

  private void runCommand(String... arguments) throws Exception {
    var command = new ArrayList<>(List.of(arguments));
    command.addFirst(System.getProperty("cellfleet.launcher"));
    Path outputFile = directory.resolve(arguments[0] + ".log");
    Process process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start();
    try {
      assertThat(process.waitFor())
          .as("exit code with output:%n%s", Files.readString(outputFile))
          .isZero();
    } finally {
      process.destroyForcibly();
    }
  }

  /** Avoids the ephemeral range, where a connection could occupy the port of a restarting node. */
  private static int findFreeBasePort() {
    return ThreadLocalRandom.current()
        .ints(100, 20_000, 32_000)
        .filter(BenchCommandIT::arePortsFree)
        .findFirst()
        .orElseThrow();
  }

  private static boolean arePortsFree(int basePort) {
    try {
      for (int port = basePort; port < basePort + PORT_COUNT; port++) {
        new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
      }
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
