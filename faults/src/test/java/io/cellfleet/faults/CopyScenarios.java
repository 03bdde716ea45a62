package io.cellfleet.faults;

import static io.cellfleet.faults.ProbeClient.retryRequest;
import static io.cellfleet.faults.ProbeClient.runConcurrently;

import io.cellfleet.bench.fleet.NodeMonitor;
import io.cellfleet.bench.fleet.NodeStatus;
import io.cellfleet.bench.fleet.Polling;
import io.cellfleet.bench.scenario.ScenarioRunner;
import io.cellfleet.core.proto.LeaseState;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A node on a copy of the running fleet's bucket takes over a crashed node's id and addresses. */
@Tag("ci")
class CopyScenarios extends LedgerScenario {
  @Test
  void keepsCopyAndOriginalSeparate() throws Exception {
    LedgerClients javaClients = startLedgerFleet().getLast();
    permitFencing(fleet.getNodes());
    runWithClients(
        List.of(javaClients),
        () -> {
          List<Long> originalVersions = waitForWrittenCells(javaClients);
          copyBucket();
          NodeMonitor replaced = findLargestOwner(fleet.getNodes());
          fleet.getProcesses().killNodes(List.of(replaced));
          Process copy =
              startUnmonitoredNode(
                  "cellfleet/copy",
                  replaced.getNodeId(),
                  replaced.getAddress().endpoint().getPort());

          List<Long> expected = readVersions(replaced, javaClients);
          results.expectAtLeast("lowest version in the copy", Collections.min(expected), 1);
          results.recordCheck(
              "versions before the copy, and in it",
              originalVersions + " " + expected,
              IntStream.range(0, expected.size())
                  .allMatch(index -> expected.get(index) >= originalVersions.get(index)));
          // The pause may have ended any lease, but the copy must end none.
          List<String> incarnations = waitForLiveIncarnations(listOtherNodes(List.of(replaced)));
          // The history has no such writes, so its check fails if one reaches the original.
          List<Integer> statuses =
              runConcurrently(
                  ProbeClient.CELL_COUNT,
                  index ->
                      sendToNode(
                              replaced,
                              ProbeClient.getCell(index) + "/addStock",
                              "{\"quantity\":1}")
                          .status());
          results.expectAtLeast(
              "writes to the copy", Collections.frequency(statuses, 200), statuses.size());
          runSteps("steady:10s");
          List<Long> versions = readVersions(replaced, javaClients);
          results.recordCheck("versions in the copy", versions, versions.equals(expected));
          List<String> finalIncarnations =
              waitForLiveIncarnations(listOtherNodes(List.of(replaced)));
          results.recordTimingCheck(
              "incarnations beside the copy",
              finalIncarnations,
              finalIncarnations.equals(incarnations));

          copy.destroyForcibly().waitFor();
          ScenarioRunner.restartNodes(fleet, List.of(replaced));
        });
  }

  /** Returns the cells' versions once none is 0. The clients choose their cells at random. */
  private List<Long> waitForWrittenCells(LedgerClients clients) throws Exception {
    NodeMonitor node = fleet.getNodes().getFirst();
    for (int index = 0; index < LedgerClients.CELL_COUNT; index++) {
      String path = "ledger/" + clients.getCellId(index) + "/getSummary";
      Polling.waitUntil(
          path + " shows a write",
          Duration.ofMinutes(1),
          () -> sendToNode(node, path, "").version() > 0);
    }
    return readVersions(node, clients);
  }

  /** Pauses all nodes meanwhile, so the copy is a snapshot whose leases are live. */
  private void copyBucket() throws Exception {
    fleet.getStore().setFaults(Map.of("accessKeyId", "bench", "writeRate", 1e9, "readRate", 1e9));
    var copy =
        new FutureTask<>(() -> {
          // The store may still apply requests of the paused nodes.
          Thread.sleep(1_000);
          List<String> keys = bucket.listKeys();
          return runConcurrently(
              4,
              taskIndex -> {
                for (int index = taskIndex; index < keys.size(); index += 4) {
                  String key = keys.get(index);
                  bucket.writeObject("copy/" + key, bucket.readObject(key));
                }
                return null;
              });
        });
    fleet
        .getProcesses()
        .pauseNodes(
            fleet.getNodes().stream().map(NodeMonitor::getNodeId).toList(), Duration.ZERO, copy);
    copy.get();
  }

  private List<String> waitForLiveIncarnations(List<NodeMonitor> nodes) throws Exception {
    return runConcurrently(
        nodes.size(),
        index -> {
          var incarnation = new AtomicReference<String>();
          Polling.waitUntil(
              "a node has a live lease",
              Duration.ofMinutes(1),
              () -> {
                NodeStatus status = nodes.get(index).getStatus();
                incarnation.set(status.incarnation());
                return status.state().equals("ready")
                    && bucket.readLease(status.incarnation()).getState() == LeaseState.LIVE;
              });
          return incarnation.get();
        });
  }

  private List<Long> readVersions(NodeMonitor node, LedgerClients clients) throws Exception {
    return runConcurrently(
        LedgerClients.CELL_COUNT,
        index ->
            sendToNode(node, "ledger/" + clients.getCellId(index) + "/getSummary", "").version());
  }

  private ProbeClient.Response sendToNode(NodeMonitor node, String path, String body)
      throws InterruptedException {
    return retryRequest(List.of(node), _ -> probes.sendRequest(node, path, body));
  }
}
