package io.cellfleet.faults;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The history shows whether a refused command was applied, or an acknowledged one lost. */
class NoisyCellScenarios extends FleetScenario {
  /** All nodes are killed right after the noise, while its changes are uploaded beside the log. */
  @Test
  @Tag("ci")
  void keepsHistoryThroughBurstAndNoisyCell() throws Exception {
    settings.nodeCount = 3;
    startFleet();
    runSteps("rate:5:2s,noisy:100:30000:4s");
  }
}
