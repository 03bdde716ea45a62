package io.cellfleet.faults;

import io.cellfleet.faults.LedgerClients.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The fixture of scenarios whose clients also repeat commands, set alarms and send messages. */
abstract class LedgerScenario extends FleetScenario {
  /** Starts the fleet, and returns one group of clients per transport. */
  List<LedgerClients> startLedgerFleet() throws Exception {
    addCellTypes(LedgerCell.class, RecordingCell.class);
    startFleet();
    return Stream.of(Transport.values())
        .map(transport -> new LedgerClients(this, transport))
        .toList();
  }

  /** Kills all nodes after {@code fault}, so the final state comes from the bucket. */
  void runFault(List<LedgerClients> ledgers, Fault fault) throws Exception {
    // The alarm check comes first: its interval without requests is also the messages' deadline.
    var groups =
        new ArrayList<CheckedClients>(List.of(new AlarmClients(this), new MessageClients(this)));
    groups.addAll(ledgers);
    runWithClients(
        groups,
        () -> {
          fault.injectFault();
          fleet.getProcesses().killNodes(fleet.getNodes());
          restartFleet();
        });
  }
}
