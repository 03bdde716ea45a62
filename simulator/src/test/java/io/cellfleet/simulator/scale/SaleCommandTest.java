package io.cellfleet.simulator.scale;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class SaleCommandTest {
  /** The command fails after a wrong reply, a false fence or a timeout. */
  @Test
  void servesGeneratedCellsThroughDeployAndCrash() {
    int exitCode =
        new CommandLine(new SaleCommand())
            .execute(
                "--nodes=3",
                "--shard-depth=6",
                "--warm-cells=20",
                "--warm-rate=5",
                "--dormant-rate=5",
                "--new-cell-rate=1",
                "--used-cells=1000",
                "--steady-seconds=1",
                "--deploy-nodes=1",
                "--crashes=1");

    assertThat(exitCode).isZero();
  }
}
