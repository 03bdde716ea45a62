package io.cellfleet.cli.rollout;

import io.cellfleet.cli.CommandException;
import io.cellfleet.cli.TextTable;
import io.cellfleet.cli.operator.AdminClient.RolloutGate;
import io.cellfleet.cli.operator.ClusterVersionView;
import io.cellfleet.cli.operator.FleetOptions;
import io.cellfleet.cli.operator.FleetReader;
import io.cellfleet.cli.operator.FleetView;
import io.cellfleet.cli.operator.Output;
import io.cellfleet.cli.rollout.RolloutRecord.NodeProgress;
import io.cellfleet.cli.rollout.RolloutRecord.Phase;
import io.cellfleet.cli.rollout.RolloutRecord.State;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "status",
    description = {
      "Shows every node of the fleet, and whether the next one may be drained.",
      "Exits with code 1 if a node is unreachable, the store is unavailable or data is damaged."
    })
public final class StatusCommand implements Runnable {
  /** The output of {@code --json}. */
  record FleetStatus(
      List<FleetView.Node> nodes,
      List<FleetView.Failure> failures,
      List<String> problems,
      ClusterVersionView clusterVersion,
      RolloutGate rolloutGate,
      @Nullable StoredRollout rollout,
      @Nullable String unfinishedRestore) {}

  @Mixin private FleetOptions options;
  @Mixin private Output output;

  @Override
  public void run() {
    FleetReader client = options.createClient();
    FleetView fleet = client.getFleet();
    List<FleetView.Node> nodes = fleet.nodes();
    RolloutGate gate = client.getRolloutGate(1, /* allowStarting= */ false, "");
    // Both records are in the bucket, so their reads would only time out.
    boolean isLeaseLapsed =
        fleet
            .findNode(fleet.servedBy())
            .filter(node -> node.state().equals("lease_lapsed"))
            .isPresent();
    Optional<StoredRollout> rollout =
        isLeaseLapsed
            ? Optional.empty()
            : client
                .findRolloutObject()
                .flatMap(object -> StoredRollout.parseDocument(object.document()));
    Optional<String> restore =
        isLeaseLapsed
            ? Optional.of(
                "unknown, because %s has not renewed its lease".formatted(fleet.servedBy()))
            : client.describeUnfinishedRestore();
    output.printResult(
        new FleetStatus(
            nodes,
            fleet.failures(),
            fleet.problems(),
            fleet.clusterVersion(),
            gate,
            rollout.orElse(null),
            restore.orElse(null)),
        formatNodes(fleet)
            + "\n\n"
            + formatWarnings(fleet)
            + restore.map(text -> "Restore: " + Output.escapeText(text) + "\n").orElse("")
            + formatVersions(nodes)
            + "\n"
            + Output.escapeText(fleet.formatClusterVersion())
            + "\n"
            + rollout
                .filter(stored -> stored.record().concernsFleet(fleet))
                .map(stored -> formatRollout(stored, nodes))
                .orElse("")
            + formatRolloutGate(gate, fleet));

    List<String> unreachable =
        nodes.stream().filter(node -> !node.isReachable()).map(FleetView.Node::nodeId).toList();
    List<String> errors = new ArrayList<>(fleet.problems());
    if (!unreachable.isEmpty()) {
      errors.add(
          "%d of %d nodes are unreachable: %s"
              .formatted(unreachable.size(), nodes.size(), String.join(", ", unreachable)));
    }
    if (!errors.isEmpty()) {
      throw new CommandException(String.join("; ", errors));
    }
  }

  private static String formatWarnings(FleetView fleet) {
    var text = new StringBuilder();
    fleet.problems().forEach(problem -> text.append(Output.escapeText(problem)).append('\n'));
    for (FleetView.Node node : fleet.nodes()) {
      text.append(formatKeyMemoryWarning(node));
    }
    for (FleetView.Failure failure : fleet.failures()) {
      text.append(
          "Node %s failed at %s%s\n"
              .formatted(
                  failure.nodeId(),
                  Instant.ofEpochSecond(failure.failureDateSeconds()),
                  failure.rejoined() ? " and has rejoined" : ""));
    }
    return text.toString();
  }

  private static String formatKeyMemoryWarning(FleetView.Node node) {
    // An unreachable node has no gauges.
    long remainingSeconds =
        node.isReachable() ? node.gauges().getOrDefault("key_memory_remaining_seconds", -1L) : -1;
    return remainingSeconds < 0
        ? ""
        : ("Node %s may refuse new idempotency keys in %d minutes: their filters use %s of %s. Raise"
                + " --memory-limit, add nodes, or lower --key-retention with 'cellfleet settings'\n")
            .formatted(
                node.nodeId(),
                remainingSeconds / 60,
                Output.formatBytes(node.getGauge("key_filter_bytes")),
                Output.formatBytes(node.getGauge("key_filter_limit_bytes")));
  }

  private static String formatNodes(FleetView fleet) {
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
    for (FleetView.Node node : fleet.nodes()) {
      List<Object> row =
          new ArrayList<>(
              List.of(
                  node.nodeId(),
                  node.state(),
                  Output.escapeText(node.appVersion()),
                  Output.escapeText(node.zone())));
      if (node.isReachable()) {
        long p99Micros = node.getGauge("owner_command_p99_microseconds");
        row.add(node.ownedShardCount());
        row.add(node.residentCellCount());
        row.add(
            Output.formatBytes(node.residentBytes())
                + " / "
                + Output.formatBytes(node.memoryLimitBytes()));
        row.add(formatRequestRate(node));
        row.add(p99Micros == 0 ? "-" : p99Micros / 1_000 + " ms");
      }
      table.addRow(row.toArray());
    }
    for (FleetView.Failure failure : fleet.failures()) {
      if (!failure.rejoined() && fleet.findNode(failure.nodeId()).isEmpty()) {
        table.addRow(
            failure.nodeId(),
            "failed",
            Output.escapeText(failure.appVersion()),
            Output.escapeText(failure.zone()));
      }
    }
    return table.toString();
  }

  /** The gauges of the rates are rounded down. */
  private static String formatRequestRate(FleetView.Node node) {
    long rate = node.getGauge("owner_command_rate") + node.getGauge("owner_query_rate");
    return rate == 0
            && node.getGauge("owner_command_responses") + node.getGauge("owner_query_responses") > 0
        ? "<1"
        : Long.toString(rate);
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

  /** Returns nothing for a rollout that has reached every node without a failure. */
  private static String formatRollout(StoredRollout stored, List<FleetView.Node> nodes) {
    RolloutRecord record = stored.record();
    if (record.state() == State.COMPLETE
        || (record.state() != State.STOPPED
            && nodes.stream().allMatch(node -> node.appVersion().equals(record.toVersion())))) {
      return "";
    }
    String replacing =
        record.listNodes(Phase.REPLACING).stream()
            .map(NodeProgress::nodeId)
            .collect(Collectors.joining(", "));
    return Output.escapeText(
            "%s to %s: %s, %d of %d nodes replaced%s, as of %s%s"
                .formatted(
                    record.rollback() ? "Rollback" : "Rollout",
                    record.toVersion(),
                    record.state().name().toLowerCase(Locale.ROOT),
                    record.listNodes(Phase.DONE).size(),
                    record.listReplacements().size(),
                    replacing.isEmpty() ? "" : ", at " + replacing,
                    stored.updateTime(),
                    record.stopReason() == null ? "" : ": " + record.stopReason()))
        + "\n";
  }

  private static String formatRolloutGate(RolloutGate gate, FleetView fleet) {
    if (!gate.open() && !fleet.isServedByReadyNode()) {
      return "Rollout gate: unknown, because %s is not ready".formatted(fleet.servedBy());
    }
    return gate.open()
        ? "Rollout gate: open"
        : "Rollout gate: closed\n  " + String.join("\n  ", gate.reasons());
  }
}
