package io.cellfleet.faults;

import io.cellfleet.bench.fleet.NodeMonitor;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.proto.SplitState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Drains that overlap, follow each other at once, or have no successor. */
class DrainScenarios extends FleetScenario {
  /** Each node has the cells, the load and the store requests of one in {@code throttled}. */
  @Test
  void drainsBackToBackOnThrottledStore() throws Exception {
    settings.nodeCount = 6;
    settings.cellCount = 40_000;
    settings.requestRate = 3_000;
    settings.optimizesCode = true;
    settings.sizeScale = 1;
    settings.maxHeap = "1g";
    startFleet();
    fleet.getStore().setFaults(Map.of("writeRate", 50, "readRate", 100));
    runSteps("steady:20s");
    var backlogsMs = new ArrayList<Long>();
    for (NodeMonitor node : fleet.getNodes()) {
      terminateNodes(List.of(node));
      long exitUs = history.getTimeUs();
      fleet.getProcesses().startNode(node.getAddress(), "v2");
      backlogsMs.add(expectService("the exit", exitUs, listOtherNodes(List.of(node))));
      fleet.waitUntilReady(List.of(node));
    }
    results.expectWithinMs(
        "ms to service after the last two drains",
        backlogsMs.get(4) + backlogsMs.get(5),
        2 * (backlogsMs.get(0) + backlogsMs.get(1)) + 1_000);
    runSteps("deploy");
    results.expectAtLeast(
        "throttled store requests",
        bucket.fetchStatistics().required("throttledCount").asLong(),
        1);
  }

  @Test
  @Tag("ci")
  void drainsThreeNodesAtOnceAndThenTheLast() throws Exception {
    startFleet();
    List<NodeMonitor> lastNode =
        List.of(listOtherNodes(List.of(inspector.findLogWriter(fleet.getNodes()))).getFirst());
    terminateNodes(listOtherNodes(lastNode));
    expectService("the exits", history.getTimeUs(), lastNode);
    terminateNodes(lastNode);
    restartFleet();
  }

  /** With {@code failsOpen}, the load and its retries also arrive while the nodes restore. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void drainsAllNodesAtOnceAndStartsColdUnderLoad(boolean failsOpen) throws Exception {
    settings.cellCount = 28_000;
    settings.requestRate = 2_000;
    settings.optimizesCode = true;
    settings.sizeScale = 1;
    startFleet();
    if (failsOpen) {
      fleet.enableFailOpen();
    }
    terminateNodes(fleet.getNodes());
    restartFleet();
    runSteps("steady:15s");
  }

  /** The bucket, and not the node's own report, must show that the shards are released. */
  private void terminateNodes(List<NodeMonitor> nodes) throws Exception {
    List<String> incarnations = nodes.stream().map(node -> node.getStatus().incarnation()).toList();
    long startUs = history.getTimeUs();
    fleet.getProcesses().terminateNodes(nodes);
    results.expectAtMost("ms from SIGTERM to exit", getElapsedMs(startUs), DRAIN_DEADLINE_MS);
    fleet.getStore().setFaults(Map.of("accessKeyId", "bench", "writeRate", 1e9, "readRate", 1e9));
    var owners = new ArrayList<String>();
    for (String key : bucket.listKeys()) {
      if (key.startsWith("shards/")) {
        OwnershipRecord record = bucket.readMessage(key, OwnershipRecord.parser());
        owners.add(record.getSplitState() == SplitState.SPLIT_COMPLETE ? "" : record.getOwner());
      }
    }
    owners.retainAll(incarnations);
    results.expectAtMost("ownership records that name a drained node", owners.size(), 0);
  }
}
