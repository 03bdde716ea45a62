package io.cellfleet.bench.scenario;

import io.cellfleet.bench.fleet.Fleet;
import io.cellfleet.bench.fleet.LocalProcesses;
import io.cellfleet.bench.fleet.NodeMonitor;
import io.cellfleet.bench.history.EventType;
import io.cellfleet.bench.history.HistoryWriter;
import io.cellfleet.bench.load.LoadGenerator;
import io.cellfleet.bench.network.Cut;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Injects one fault at a time. Each method returns once its fault has ended. */
record FaultInjector(Fleet fleet, LoadGenerator load, HistoryWriter history) {
  /** A resumed node is most likely to act as a former owner in its first moments. */
  private static final Duration DIRECT_INTERVAL_AFTER_FAULT = Duration.ofSeconds(1);

  private static final Duration STUTTER_PAUSE = Duration.ofMillis(700);
  private static final Duration STUTTER_PERIOD = Duration.ofSeconds(1);
  private static final Duration LINK_DELAY = Duration.ofMillis(300);

  void injectNodeFault(FaultKind kind, List<NodeMonitor> nodes, Duration duration)
      throws IOException, InterruptedException {
    List<String> nodeIds = nodes.stream().map(NodeMonitor::getNodeId).toList();
    LocalProcesses processes = fleet.getProcesses();
    boolean endsProcess = kind == FaultKind.KILL || kind == FaultKind.MACHINE_LOSS;
    load.setDirectTarget(endsProcess ? null : nodes.getFirst().getAddress());
    history.recordEvents(history.getTimeUs(), EventType.FAULT_STARTED, nodeIds, kind.stepName);
    switch (kind) {
      case KILL -> {
        processes.killNodes(nodes);
        Thread.sleep(duration);
      }
      case PAUSE -> processes.pauseNodes(nodeIds, duration, () -> {});
      case MACHINE_LOSS -> processes.pauseAndKillNodes(nodes, duration);
      case STUTTER -> stutterNodes(nodeIds, duration);
      case STORE_CUT -> cutFromStore(nodeIds, duration);
      case PEER_CUT, ISOLATION -> {
        processes.getNetwork().cutNodes(nodeIds, Cut.ALL_TRAFFIC);
        cutFromStore(kind.cutsStore() ? nodeIds : List.of(), duration);
        processes.getNetwork().endCut();
      }
      case LINK_CUT -> {
        List<String> otherIds =
            fleet.getNodes().stream()
                .map(NodeMonitor::getNodeId)
                .filter(nodeId -> !nodeIds.contains(nodeId))
                .limit(1)
                .toList();
        processes.getNetwork().cutLinks(nodeIds, otherIds);
        Thread.sleep(duration);
        processes.getNetwork().endCut();
      }
      case LINK_DELAY -> {
        processes.getNetwork().setDelay(nodeIds, LINK_DELAY);
        Thread.sleep(duration);
        processes.getNetwork().setDelay(nodeIds, Duration.ZERO);
      }
    }
    history.recordEvents(history.getTimeUs(), EventType.FAULT_ENDED, nodeIds, kind.stepName);
    if (endsProcess) {
      ScenarioRunner.restartNodes(fleet, nodes);
    } else {
      Thread.sleep(DIRECT_INTERVAL_AFTER_FAULT);
      load.setDirectTarget(null);
      fleet.waitUntilReady(nodes);
    }
  }

  void injectStoreFault(Step.StoreFault fault) throws IOException, InterruptedException {
    fleet.getStore().setFaults(fault.faults());
    history.recordEvent(fault.eventType(), "");
    restoreStoreAfter(fault.duration(), List.of(""));
  }

  private void stutterNodes(List<String> nodeIds, Duration duration)
      throws IOException, InterruptedException {
    long startUs = history.getTimeUs();
    for (int period = 1; history.getElapsedTime(startUs).compareTo(duration) < 0; period++) {
      fleet.getProcesses().pauseNodes(nodeIds, STUTTER_PAUSE, () -> {});
      Thread.sleep(STUTTER_PERIOD.multipliedBy(period).minus(history.getElapsedTime(startUs)));
    }
  }

  private void cutFromStore(List<String> nodeIds, Duration duration)
      throws IOException, InterruptedException {
    for (String nodeId : nodeIds) {
      fleet.getStore().setFaults(Map.of("accessKeyId", nodeId, "unavailable", true));
      history.recordEvent(EventType.STORE_CUT, nodeId);
    }
    restoreStoreAfter(duration, nodeIds);
  }

  private void restoreStoreAfter(Duration duration, List<String> nodeIds)
      throws IOException, InterruptedException {
    try {
      Thread.sleep(duration);
    } finally {
      // A remote store outlives an interrupted run.
      history.recordEvents(history.getTimeUs(), EventType.STORE_RESTORED, nodeIds, "");
      fleet.getStore().resetFaults();
    }
  }
}
