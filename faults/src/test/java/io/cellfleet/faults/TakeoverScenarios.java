package io.cellfleet.faults;

import io.cellfleet.bench.fleet.NodeMonitor;
import io.cellfleet.bench.fleet.Polling;
import io.cellfleet.bench.network.Cut;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Faults end before, during and after a takeover, while attempts of one command race. */
@Tag("promises")
class TakeoverScenarios extends LedgerScenario {
  @Test
  void keepsOneOrderThroughShortPauses() throws Exception {
    runFault(
        startLedgerFleet(),
        () -> {
          for (int pauseMs : List.of(300, 600, 900, 1_400, 2_200, 3_500)) {
            NodeMonitor writer = inspector.findLogWriter(fleet.getNodes());
            NodeMonitor owner = findLargestOwner(listOtherNodes(List.of(writer)));
            permitFencing(List.of(owner, writer));
            pauseNode(owner, pauseMs);
            pauseNode(writer, pauseMs);
          }
          expectTakeover();
        });
  }

  @Test
  @Tag("ci")
  void keepsOneOrderThroughShortPartitions() throws Exception {
    settings.proxiesPeers = true;
    settings.nodeCount = 5;
    runFault(
        startLedgerFleet(),
        () -> {
          for (Cut cut : List.of(Cut.ALL_TRAFFIC, Cut.SENT_BYTES, Cut.RECEIVED_BYTES)) {
            // The owner still reaches its log's writer and the store, so only a seal stops it.
            NodeMonitor writer = inspector.findLogWriter(fleet.getNodes());
            NodeMonitor owner = findLargestOwner(listOtherNodes(List.of(writer)));
            permitFencing(List.of(owner, writer));
            load.setDirectTarget(owner.getAddress());
            cutFromPeers(List.of(owner, writer), cut);
            Thread.sleep(4_000);
            fleet.getProcesses().getNetwork().endCut();
            runSteps("steady:4s");
            load.setDirectTarget(null);
            fleet.waitUntilReady(fleet.getNodes());
          }
          expectTakeover();
        });
  }

  /** Calls move to a relay and back while commands are in flight. No node may be fenced. */
  @Test
  void keepsOneOrderThroughBrokenLinks() throws Exception {
    settings.proxiesPeers = true;
    settings.nodeCount = 5;
    runFault(startLedgerFleet(), () -> runSteps("cut-link:6s,cut-link-writer:6s,cut-link:6s:2"));
  }

  /** The shards leave an owner that is paused for 60 of every 85 ms, and keeps its lease. */
  @Test
  void keepsOneOrderWhileSlowNodeIsEvacuated() throws Exception {
    settings.nodeCount = 10; // A smaller fleet evacuates no node.
    runFault(
        startLedgerFleet(),
        () -> {
          NodeMonitor slowNode = inspector.findLogWriter(fleet.getNodes());
          String script =
              "trap 'kill -CONT $1; exit' TERM;"
                  + " while kill -STOP $1; do sleep 0.06; kill -CONT $1; sleep 0.025; done";
          Process pauses =
              new ProcessBuilder("sh", "-c", script, "sh", inspector.getProcessId(slowNode))
                  .start();
          resources.register(pauses::destroy);
          boolean evacuated =
              Polling.waitAtMost(
                  Duration.ofMinutes(3), () -> slowNode.getStatus().getOwnedShare() == 0);
          results.recordTimingCheck(
              "share of the slow node", slowNode.getStatus().getOwnedShare(), evacuated);
          pauses.destroy();
          pauses.waitFor();
        });
  }

  /** Every change of a ledger has its own object, which a recovery must resolve. */
  @Test
  void keepsLargeWritesThroughDeployAndCrash() throws Exception {
    settings.nodeArguments.add("--memory-limit=128MiB");
    List<LedgerClients> ledgers = startLedgerFleet();
    for (LedgerClients ledger : ledgers) {
      ledger.minPayloadBytes = 300_000;
      ledger.maxPayloadBytes = 2_000_000;
    }
    runFault(
        ledgers,
        () -> {
          fleet.getStore().setFaults(Map.of("lostResponseRate", 0.05));
          runSteps("deploy:2");
          crashLargestOwner(fleet.getNodes());
          runSteps("steady:3s");
          fleet.getStore().resetFaults();
        });
  }

  private void expectTakeover() throws Exception {
    long fenceCount = 0;
    for (NodeMonitor node : fleet.getNodes()) {
      fenceCount += inspector.fetchReport(node).requiredAt("/counters/peers_fenced").asLong();
    }
    results.recordTimingCheck("fenced incarnations", fenceCount, fenceCount > 0);
  }
}
