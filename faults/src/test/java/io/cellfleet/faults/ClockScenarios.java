package io.cellfleet.faults;

import io.cellfleet.bench.fleet.NodeMonitor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Commands read the time and set alarms while several nodes' clocks are wrong. */
@Tag("ci")
class ClockScenarios extends LedgerScenario {
  @Test
  void servesStoreTimeThroughWrongClocks() throws Exception {
    List<LedgerClients> ledgers = startLedgerFleet();
    ledgers.forEach(ledger -> ledger.readsTime = true);
    var groups = new ArrayList<CheckedClients>(ledgers);
    groups.add(new TimeClients(this));
    runWithClients(
        groups,
        () -> {
          NodeMonitor writer = inspector.findLogWriter(fleet.getNodes());
          List<NodeMonitor> owners = listOtherNodes(List.of(writer));
          // The last owner is only killed, so it must keep its lease beside the racing clocks.
          permitFencing(List.of(writer, owners.get(0), owners.get(1)));
          new NodeClock(directory, writer).setWallClockOffset(Duration.ofHours(1));
          new NodeClock(directory, owners.get(0)).setWallClockOffset(Duration.ofHours(-1));
          runSteps("steady:10s");
          // Both clocks of the writer are then ahead.
          for (NodeMonitor node : List.of(writer, owners.get(1))) {
            new NodeClock(directory, node).setMonotonicRate(10, Duration.ofSeconds(15));
          }
          runSteps("steady:8s");
          crashNodes(List.of(owners.get(2)));
          runSteps("steady:10s");
          pauseNode(owners.get(0), 3_000);
          new NodeClock(directory, writer).setWallClockOffset(Duration.ZERO);
          runSteps("steady:10s");
        });
  }
}
