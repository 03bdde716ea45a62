package io.cellfleet.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.simulator.fleet.NodeFactory;
import io.cellfleet.simulator.fleet.Scenario.Mode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the production core on a fixed set of seeds. */
class SimulationTest {
  private static final int REPLAYED_SEED_COUNT = 10;

  @ParameterizedTest
  @CsvSource({
    "MIXED, 120",
    "FENCING, 30",
    "OWNERSHIP, 10",
    "FAULT_FREE, 15",
    "CORRUPTION, 60",
    "MESSAGING, 20",
    "SUBSCRIPTIONS, 8",
    "RESTORE, 12",
    "HISTORY, 6",
    "CHECKOUT_HISTORY, 4",
    "CHECKOUT, 12"
  })
  void keepsEveryInvariant(Mode mode, int seedCount) {
    List<String> failures =
        LongStream.range(0, seedCount)
            .parallel()
            .mapToObj(seed -> Simulation.runSeed(seed, mode, NodeFactory.PRODUCTION, null))
            .filter(result -> result.violation().isPresent())
            .map(SeedResult::describeFailure)
            .toList();
    assertThat(failures).isEmpty();
  }

  @Test
  void replaysSeedExactlyWithAndWithoutTraceOutput() {
    var firstLines = new ArrayList<String>();
    var secondLines = new ArrayList<String>();
    assertThat(computeTraceHash(1, null))
        .isEqualTo(computeTraceHash(1, firstLines::add))
        .isEqualTo(computeTraceHash(1, secondLines::add))
        .isNotEqualTo(computeTraceHash(2, null));
    assertThat(firstLines).isEqualTo(secondLines).anyMatch(line -> line.contains(" log INFO "));
  }

  /** Identity hash codes and the iteration order of {@link Set#of} differ between JVMs. */
  @Test
  void replaysSeedsExactlyInAnotherJvm() throws IOException {
    long expectedHash =
        LongStream.range(0, REPLAYED_SEED_COUNT).map(seed -> computeTraceHash(seed, null)).sum();
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                SimulatorCommand.class.getName(),
                "--threads=2",
                "--seeds=0.." + REPLAYED_SEED_COUNT)
            .redirectErrorStream(true)
            .start();
    try (var output = process.inputReader()) {
      assertThat(output.readAllAsString()).contains("traceHash=%016x".formatted(expectedHash));
    } finally {
      process.destroyForcibly();
    }
  }

  private static long computeTraceHash(long seed, Consumer<String> traceOutput) {
    return Simulation.runSeed(seed, Mode.MIXED, NodeFactory.PRODUCTION, traceOutput).traceHash();
  }
}
