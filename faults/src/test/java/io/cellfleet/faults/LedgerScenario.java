package io.cellfleet.faults;

import io.cellfleet.faults.LedgerClients.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The fixture of scenarios whose clients also repeat commands, set alarms and send messages. */
abstract class LedgerScenario extends FleetScenario {
  static final String UNMONITORED_LOG = "logs/unmonitored.log";

  /** Starts the fleet, and returns one group of clients per transport. */
  List<LedgerClients> startLedgerFleet() throws Exception {
    addCellTypes(LedgerCell.class, RecordingCell.class, AccountCell.class);
    startFleet();
    return Stream.of(Transport.values())
        .map(transport -> new LedgerClients(this, transport))
        .toList();
  }

  /** Starts a node that gets no load. Its peer port follows {@code port}. */
  Process startUnmonitoredNode(String bucketPath, String nodeId, int port) throws IOException {
    return startUnmonitoredNode(Host.LAUNCHER, bucketPath, nodeId, port);
  }

  Process startUnmonitoredNode(Path launcher, String bucketPath, String nodeId, int port)
      throws IOException {
    var command =
        new ArrayList<>(
            List.of(
                launcher.toString(),
                "node",
                "--bucket=s3://" + bucketPath,
                "--endpoint=http://127.0.0.1:" + bucket.getPort(),
                "--node-id=" + nodeId,
                "--listen=127.0.0.1:" + port,
                "--peer-listen=127.0.0.1:" + (port + 1),
                "--admin-listen=127.0.0.1:" + Host.allocatePorts(),
                "--warm-up=0"));
    command.addAll(settings.nodeArguments);
    var builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve(UNMONITORED_LOG).toFile());
    builder.environment().put("JAVA_OPTS", "-Xmx" + settings.maxHeap);
    builder.environment().put("CELLFLEET_EXIT_ON_STDIN_EOF", "1");
    Process node = builder.start();
    resources.register(node::destroyForcibly);
    return node;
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
