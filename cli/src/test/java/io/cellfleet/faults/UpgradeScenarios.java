package io.cellfleet.faults;

import static java.util.Objects.requireNonNull;

import io.cellfleet.bench.fleet.NodeMonitor;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A fleet of the previous release is upgraded and rolled back under load. */
@Tag("promises")
class UpgradeScenarios extends LedgerScenario {
  /** The application version for which {@code launcher.sh} starts the previous release. */
  private static final String PREVIOUS = "v1";

  private static final String CURRENT = "v2";

  @Test
  void upgradesWithCrashesAndPausesInMixedFleet() throws Exception {
    runFault(
        startPreviousRelease(),
        () -> {
          List<NodeMonitor> nodes = fleet.getNodes();
          permitFencing(List.of(nodes.get(1), nodes.get(3)));
          deployNodes(nodes.subList(0, 2), CURRENT);
          expectRevisions(1, 1, 0, 0);
          for (int index : List.of(0, 2)) {
            crashNodes(List.of(nodes.get(index)));
            pauseNode(nodes.get(index + 1), 5_000);
          }
          deployNodes(nodes.subList(2, 4), CURRENT);
          expectRevisions(1, 1, 1, 1);
        });
  }

  @Test
  void rollsBackHalfwayThroughUpgrade() throws Exception {
    runFault(
        startPreviousRelease(),
        () -> {
          List<NodeMonitor> upgradedNodes = fleet.getNodes().subList(0, 2);
          deployNodes(upgradedNodes, CURRENT);
          expectRevisions(1, 1, 0, 0);
          runSteps("steady:10s");
          replaceAfterCrash(upgradedNodes.subList(0, 1), PREVIOUS);
          deployNodes(upgradedNodes.subList(1, 2), PREVIOUS);
          expectRevisions(0, 0, 0, 0);
        });
  }

  @Test
  void opensCrashedBucketOfPreviousReleaseAndRollsBack() throws Exception {
    runFault(
        startPreviousRelease(),
        () -> {
          runSteps("steady:10s");
          replaceAfterCrash(fleet.getNodes(), CURRENT);
          expectRevisions(1, 1, 1, 1);
          runSteps("steady:10s");
          deployNodes(fleet.getNodes(), PREVIOUS);
          expectRevisions(0, 0, 0, 0);
        });
  }

  /** Each release recovers nodes of the other, whose batches are spread over several logs. */
  @Test
  void survivesLogWriterFaultsDuringUpgradeAndRollback() throws Exception {
    runFault(
        startPreviousRelease(),
        () -> {
          List<NodeMonitor> nodes = fleet.getNodes();
          var faults = new LogWriterFaults(this);
          deployNodes(nodes.subList(0, 2), CURRENT);
          expectRevisions(1, 1, 0, 0);
          faults.pauseWriters(900);
          faults.killOwnerDuringHedge();
          deployNodes(nodes.subList(2, 4), CURRENT);
          deployNodes(nodes.subList(0, 1), PREVIOUS);
          expectRevisions(0, 1, 1, 1);
          faults.killWriters();
          NodeMonitor writer = faults.findWriters().getFirst();
          List<NodeMonitor> clients = listOtherNodes(List.of(writer));
          faults.killDuringPause(List.of(writer), 300, clients);
          fleet.getProcesses().killNodes(List.of(writer));
          startNodes(nodes, PREVIOUS);
          expectRevisions(0, 0, 0, 0);
        });
  }

  private List<LedgerClients> startPreviousRelease() throws Exception {
    String checkout =
        requireNonNull(
            System.getenv("PREVIOUS_CHECKOUT"), "PREVIOUS_CHECKOUT is unset; use bin/test-faults");
    Files.createSymbolicLink(
        directory.resolve("previous-cellfleet"), Path.of(checkout, "bin/cellfleet"));
    List<LedgerClients> ledgers = startLedgerFleet();
    ledgers.forEach(ledger -> ledger.recordsAllAnswers = false);
    expectRevisions(0, 0, 0, 0);
    return ledgers;
  }

  private void deployNodes(List<NodeMonitor> nodes, String appVersion) throws Exception {
    for (NodeMonitor node : nodes) {
      fleet.waitForRolloutGate();
      fleet.getProcesses().terminateNodes(List.of(node));
      startNodes(List.of(node), appVersion);
    }
  }

  private void replaceAfterCrash(List<NodeMonitor> nodes, String appVersion) throws Exception {
    fleet.getProcesses().killNodes(nodes);
    startNodes(nodes, appVersion);
  }

  private void startNodes(List<NodeMonitor> nodes, String appVersion) throws Exception {
    for (NodeMonitor node : nodes) {
      fleet.getProcesses().startNode(node.getAddress(), appVersion);
    }
    fleet.waitUntilReady(nodes);
  }

  private void expectRevisions(Integer... expected) throws Exception {
    var revisions = new ArrayList<Integer>();
    for (NodeMonitor node : fleet.getNodes()) {
      revisions.add(bucket.readLease(node.getStatus().incarnation()).getProtocolRevision());
    }
    results.recordCheck("protocol revisions", revisions, revisions.equals(List.of(expected)));
  }
}
