package io.cellfleet.faults;

import static io.cellfleet.faults.ProbeClient.runConcurrently;

import io.cellfleet.bench.fleet.NodeMonitor;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The shared log's writer and its standby fail, together and in turn. */
@Tag("promises")
class SharedLogScenarios extends LedgerScenario {
  private static final int BURST_SIZE = 3;

  @Test
  void keepsWritesThroughPausesOfWriterAndStandby() throws Exception {
    settings.nodeCount = 5;
    runFault(
        startLedgerFleet(),
        () -> {
          var faults = new LogWriterFaults(this);
          for (int pauseMs : List.of(150, 400, 900, 2_500)) {
            faults.pauseWriters(pauseMs);
          }
          long resentCount = 0;
          for (NodeMonitor node : fleet.getNodes()) {
            resentCount +=
                inspector.fetchReport(node).requiredAt("/counters/batches_resent").asLong();
          }
          results.expectAtLeast("resent batches", resentCount, 1);
        });
  }

  @Test
  void keepsWritesThroughCrashesDuringHedges() throws Exception {
    settings.nodeCount = 5;
    runFault(
        startLedgerFleet(),
        () -> {
          var faults = new LogWriterFaults(this);
          fleet.getStore().setFaults(Map.of("lostResponseRate", 0.02));
          faults.killStandbyDuringHedge();
          faults.killOwnerDuringHedge();
          faults.killOwnerOfThreeLogs();
          faults.killWriters();
          fleet.getStore().resetFaults();
        });
  }

  /** The fleet has one more log for each 4 MiB/s, and each log's standby is then busy too. */
  @Test
  void keepsWritesOfSeveralBusyLogs() throws Exception {
    settings.nodeCount = 6;
    // Fewer segments repeat each record, so one store process can carry them.
    settings.nodeArguments.add("--commit-interval=25ms");
    var groups = new ArrayList<CheckedClients>(startLedgerFleet());
    groups.add(new TextClients(this));
    var faults = new LogWriterFaults(this);
    var logCounts = new ArrayList<Long>();
    runWithClients(
        groups,
        () -> {
          for (Fault fault :
              List.<Fault>of(
                  () -> faults.pauseWriters(900),
                  faults::killOwnerDuringHedge,
                  faults::killWriters,
                  () -> fleet.getProcesses().killNodes(fleet.getNodes()))) {
            fleet.waitUntilReady(fleet.getNodes());
            runSteps("steady:10s");
            logCounts.add(inspector.countBusyLogs(fleet.getNodes()));
            fault.injectFault();
          }
          restartFleet();
        });
    results.recordTimingCheck(
        "busy logs before each fault", logCounts, Collections.max(logCounts) > 1);
  }

  /** Attempts of one command meet in a speculative batch, and some leave it to await the time. */
  @Test
  void runsConcurrentDuplicatesOnceOnHotCell() throws Exception {
    List<LedgerClients> ledgers = startLedgerFleet();
    for (LedgerClients ledger : ledgers) {
      ledger.activeCellCount = 1;
      ledger.readsTime = true;
      ledger.maxPayloadBytes = 40_000;
    }
    runWithClients(
        ledgers.stream().map(SharedLogScenarios::sendInBursts).toList(),
        () -> {
          runSteps("steady:5s,deploy:4");
          new LogWriterFaults(this).killOwnerDuringHedge();
          fleet.getProcesses().killNodes(fleet.getNodes());
          restartFleet();
        });
  }

  private static CheckedClients sendInBursts(CheckedClients clients) {
    return new CheckedClients() {
      @Override
      public void sendCommands(int clientIndex, int iteration) throws Exception {
        runConcurrently(
            BURST_SIZE,
            index -> {
              clients.sendCommands(clientIndex, iteration * BURST_SIZE + index);
              return null;
            });
      }

      @Override
      public void checkFinalState() throws Exception {
        clients.checkFinalState();
      }
    };
  }
}
