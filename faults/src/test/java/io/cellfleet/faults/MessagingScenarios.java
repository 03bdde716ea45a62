package io.cellfleet.faults;

import io.cellfleet.bench.fleet.NodeMonitor;
import io.cellfleet.bench.network.Cut;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Nodes fail while clients set alarms, send messages and check out carts. */
@Tag("ci")
class MessagingScenarios extends FleetScenario {
  @Test
  void deliversOnceThroughDeploy() throws Exception {
    runFault(() -> runSteps("deploy"));
  }

  @Test
  void deliversOnceThroughLossOfOneAndThenAllNodes() throws Exception {
    runFault(() -> {
      crashLargestOwner(fleet.getNodes());
      runSteps("steady:5s");
      fleet.getProcesses().killNodes(fleet.getNodes());
      restartFleet();
    });
  }

  @Test
  void deliversOnceThroughPause() throws Exception {
    runFault(() -> {
      NodeMonitor writer = inspector.findLogWriter(fleet.getNodes());
      permitFencing(List.of(writer));
      fleet
          .getProcesses()
          .pauseNodes(List.of(writer.getNodeId()), Duration.ofSeconds(12), () -> {});
    });
  }

  @Test
  void deliversOnceThroughPartition() throws Exception {
    settings.proxiesPeers = true;
    runFault(() -> {
      List<NodeMonitor> isolatedNodes = List.of(inspector.findLogWriter(fleet.getNodes()));
      permitFencing(isolatedNodes);
      cutFromPeers(isolatedNodes, Cut.ALL_TRAFFIC);
      Thread.sleep(Duration.ofSeconds(25));
      fleet.getProcesses().getNetwork().endCut();
    });
  }

  @Test
  void deliversOnceWithLostStoreResponses() throws Exception {
    runFault(() -> {
      fleet.getStore().setFaults(Map.of("lostResponseRate", 0.2));
      runSteps("deploy");
      crashLargestOwner(fleet.getNodes());
      fleet.getStore().resetFaults();
    });
  }

  private void runFault(Fault fault) throws Exception {
    addCellTypes(RecordingCell.class);
    startFleet();
    // The alarm check comes first: its interval without requests is also the messages' deadline.
    List<CheckedClients> groups =
        List.of(
            new AlarmClients(this),
            new MessageClients(this),
            new CheckoutClients(this),
            new TransactionClients(this));
    runWithClients(groups, fault);
  }
}
