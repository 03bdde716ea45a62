package io.cellfleet.faults;

import io.cellfleet.bench.fleet.NodeMonitor;
import io.cellfleet.bench.report.Report;
import io.cellfleet.bench.report.StepReport;
import java.io.IOException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every node is at its memory limit, by default 40% of a 512 MiB heap. */
class MemoryScenarios extends FleetScenario {
  /** Classes, connections and pools, which do not depend on the cells. */
  private static final long BASE_HEAP_MIB = 48;

  /** The cells' text is about 1.3 or 2.7 times the fleet's memory limit. */
  @ParameterizedTest
  @ValueSource(ints = {60_000, 120_000})
  void keepsOwnershipStableThroughDeployAndCrash(int cellCount) throws Exception {
    startFullFleet(cellCount, 2_000);
    compareHeaps();
    runSteps("deploy,warmup:30s,steady:30s,kill,warmup:27s,steady:30s");
    compareHeaps();
  }

  /** The first drain meets shards that balancing has just moved. Three nodes are nearly full. */
  @Test
  @Tag("promises")
  void keepsOwnershipStableThroughScaleOutAndDeploys() throws Exception {
    settings.nodeCount = 2;
    settings.nodeArguments.add("--memory-limit=100MiB");
    startFullFleet(16_000, 1_000);
    runSteps("add:1:20s,deploy,deploy,warmup:30s,steady:30s");
  }

  private void startFullFleet(int cellCount, int requestRate) throws Exception {
    settings.cellCount = cellCount;
    settings.sizeScale = 2;
    settings.requestRate = requestRate;
    settings.optimizesCode = true;
    settings.maxHeap = "512m";
    startFleet();
    runSteps("warmup:30s");
    results.expectAtLeast(
        "percent of the limit on the emptiest node",
        fleet.getNodes().stream()
            .map(NodeMonitor::getStatus)
            .mapToLong(status -> 100 * status.residentBytes() / status.memoryLimitBytes())
            .min()
            .orElseThrow(),
        80);
  }

  private void compareHeaps() throws Exception {
    for (NodeMonitor node : fleet.getNodes()) {
      long liveMib = inspector.measureLiveHeap(node) >> 20;
      long accountedMib = node.getStatus().residentBytes() >> 20;
      results.recordCheck(
          node.getNodeId() + " accounted and live MiB",
          accountedMib + " " + liveMib,
          accountedMib <= 1.2 * liveMib && liveMib <= 1.2 * accountedMib + BASE_HEAP_MIB);
    }
  }

  @Override
  void checkReport(Report report) throws IOException {
    for (StepReport step : report.steps()) {
      // Each steady step starts 30 s after the last node became ready.
      double moves = step.nodes().movesPerCell();
      results.recordCheck(
          "moves per cell in " + step.name(),
          moves,
          moves == 0 || !step.name().startsWith("steady"));
    }
    results.recordValue(
        "shards that a drain or a takeover returned",
        report.steps().stream().mapToLong(step -> step.nodes().forcedReturnCount()).sum());
    results.expectAtMost(
        "shards that returned to a node",
        report.steps().stream().mapToLong(step -> step.nodes().returnedShardCount()).sum(),
        0);
  }
}
