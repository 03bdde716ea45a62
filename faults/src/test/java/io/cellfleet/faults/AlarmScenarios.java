package io.cellfleet.faults;

import static io.cellfleet.faults.ProbeClient.runConcurrently;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.bench.fleet.NodeMonitor;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Alarms become due in cells that get no request. */
class AlarmScenarios extends FleetScenario {
  private static final int CELL_COUNT = 512;
  private static final int CLIENT_COUNT = 8;
  private static final int TEXT_BYTES = 256 << 10;

  private final AlarmClients alarms = new AlarmClients(this);

  @BeforeEach
  void addRecordingCell() throws IOException {
    addCellTypes(RecordingCell.class);
  }

  @Test
  void firesAlarmsOfEvictedCells() throws Exception {
    settings.nodeArguments.add("--memory-limit=16MiB");
    startFleet();
    String body = "{\"text\":\"%s\"}".formatted("x".repeat(TEXT_BYTES));
    long dueEpochMs = System.currentTimeMillis() + 60_000;
    setAlarms("evicted-", dueEpochMs);
    runConcurrently(
        CLIENT_COUNT,
        clientIndex -> {
          for (int index = clientIndex; index < CELL_COUNT; index += CLIENT_COUNT) {
            callMethod("recording/evicted-" + index + "/storeText", body);
          }
          return null;
        });
    long remainingMs = dueEpochMs - System.currentTimeMillis();
    results.expectAtLeast("ms from the last request to the alarms", remainingMs, 5_000);
    Thread.sleep(Math.max(0, remainingMs - 1_000));
    long residentBytes =
        fleet.getNodes().stream().mapToLong(node -> node.getStatus().residentBytes()).sum();
    results.expectAtMost(
        "resident bytes, in percent of the cells' text",
        100 * residentBytes / CELL_COUNT / TEXT_BYTES,
        50);
    alarms.checkFinalState();
  }

  /** Alarms are in checkpoints or only in logs, and due during the outage or after it. */
  @Test
  void firesAlarmsAfterLossOfAllNodes() throws Exception {
    startFleet();
    long restartEpochMs = System.currentTimeMillis() + 55_000;
    setAlarms("checkpointed-overdue-", restartEpochMs - 2_000);
    setAlarms("checkpointed-future-", restartEpochMs + 20_000);
    runSteps("steady:40s");
    setAlarms("logged-overdue-", restartEpochMs - 2_000);
    setAlarms("logged-future-", restartEpochMs + 20_000);
    fleet.getProcesses().killNodes(fleet.getNodes());
    long outageMs = restartEpochMs - System.currentTimeMillis();
    results.expectAtLeast("ms without a node", outageMs, 2_000);
    Thread.sleep(Math.max(0, outageMs));
    restartFleet();
    alarms.checkFinalState();
  }

  @Test
  void keepsAlarmsWhileRollbackRemovesTheirCellType() throws Exception {
    startFleet();
    long dueEpochMs = System.currentTimeMillis() + 30_000;
    setAlarms("rolled-back-", dueEpochMs);
    // The gate closes for a version that lacks a cell type in use, unless allowRegressions=true.
    fleet.setAllowsRegressions(true);
    Host.createJar(directory, RecordingRemovalCell.class);
    runSteps("deploy");
    fleet.setAllowsRegressions(false);
    Thread.sleep(Math.max(0, dueEpochMs - System.currentTimeMillis()) + 5_000);
    assertThat(sendRequest("recording/rolled-back-0/listEvents", "").status()).isEqualTo(404);
    long failureCount = 0;
    for (NodeMonitor node : fleet.getNodes()) {
      failureCount += inspector.fetchReport(node).requiredAt("/counters/wakeups_failed").asLong();
    }
    results.expectAtLeast("failed wakeups", failureCount, 1);
    Host.createJar(directory, RecordingCell.class);
    runSteps("deploy");
    alarms.checkFinalState();
  }

  private void setAlarms(String idPrefix, long epochMs) throws Exception {
    runConcurrently(
        CELL_COUNT,
        index -> {
          alarms.setAlarm(idPrefix + index, idPrefix + index, epochMs);
          return null;
        });
  }
}
