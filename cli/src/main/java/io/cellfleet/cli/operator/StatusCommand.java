package io.cellfleet.cli.operator;

import io.cellfleet.cli.CommandException;
import io.cellfleet.cli.TextTable;
import io.cellfleet.cli.operator.AdminClient.RolloutGate;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "status",
    description = {
      "Shows every node of the fleet, and whether the next one may be drained.",
      "Exits with code 1 if a node is unreachable."
    })
public final class StatusCommand implements Runnable {
  /** The output of {@code --json}. */
  record FleetStatus(List<FleetView.Node> nodes, RolloutGate rolloutGate) {}

  @Mixin private FleetOptions options;
  @Mixin private Output output;

  @Override
  public void run() {
    FleetReader client = options.createClient();
    List<FleetView.Node> nodes = client.getFleet().nodes();
    RolloutGate gate = client.getRolloutGate(1, "");
    output.printResult(
        new FleetStatus(nodes, gate),
        formatNodes(nodes) + "\n\n" + formatVersions(nodes) + "\n" + formatRolloutGate(gate));

    List<String> unreachable =
        nodes.stream().filter(node -> !node.isReachable()).map(FleetView.Node::nodeId).toList();
    if (!unreachable.isEmpty()) {
      throw new CommandException(
          "%d of %d nodes are unreachable: %s"
              .formatted(unreachable.size(), nodes.size(), String.join(", ", unreachable)));
    }
  }

  private static String formatNodes(List<FleetView.Node> nodes) {
    var table =
        new TextTable(
            "NODE",
            "STATE",
            "VERSION",
            "ZONE",
            "SHARDS",
            "RESIDENT CELLS",
            "MEMORY",
            "REQUESTS/S",
            "WRITE P99");
    for (FleetView.Node node : nodes) {
      List<Object> row =
          new ArrayList<>(
              List.of(
                  node.nodeId(),
                  node.state(),
                  Output.escapeText(node.appVersion()),
                  Output.escapeText(node.zone())));
      if (node.isReachable()) {
        long commandRate = node.getGauge("owner_command_rate");
        row.add(node.ownedShardCount());
        row.add(node.residentCellCount());
        row.add(
            Output.formatBytes(node.residentBytes())
                + " / "
                + Output.formatBytes(node.memoryLimitBytes()));
        row.add(commandRate + node.getGauge("owner_query_rate"));
        row.add(
            commandRate == 0
                ? "-"
                : node.getGauge("owner_command_p99_microseconds") / 1_000 + " ms");
      }
      table.addRow(row.toArray());
    }
    return table.toString();
  }

  private static String formatVersions(List<FleetView.Node> nodes) {
    return nodes.stream()
        .collect(
            Collectors.groupingBy(FleetView.Node::appVersion, TreeMap::new, Collectors.counting()))
        .entrySet()
        .stream()
        .map(version -> version.getValue() + " on " + Output.escapeText(version.getKey()))
        .collect(Collectors.joining(", ", "Nodes: ", ""));
  }

  private static String formatRolloutGate(RolloutGate gate) {
    return gate.open()
        ? "Rollout gate: open"
        : "Rollout gate: closed\n  " + String.join("\n  ", gate.reasons());
  }
}
