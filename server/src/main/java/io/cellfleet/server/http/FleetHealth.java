package io.cellfleet.server.http;

import io.cellfleet.core.proto.NodeDescription;
import io.cellfleet.core.proto.NodeFailure;
import io.cellfleet.core.shard.activity.FailureHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Derives from the nodes' descriptions what the dashboard and {@code status} warn of. */
final class FleetHealth {
  private static final int MAX_NAMED_NODES = 5;

  private FleetHealth() {}

  /** Returns one failure per node id. */
  static List<NodeFailure> mergeFailures(List<NodeDescription> nodes) {
    Map<String, NodeFailure> byNodeId = new TreeMap<>();
    for (NodeDescription node : nodes) {
      for (NodeFailure failure : node.getRecentFailuresList()) {
        byNodeId.merge(failure.getNodeId(), failure, FailureHistory::mergeReports);
      }
    }
    return List.copyOf(byNodeId.values());
  }

  /** Describes the conditions that make requests fail and that the fleet cannot repair itself. */
  static List<String> listProblems(List<NodeDescription> nodes) {
    List<String> problems = new ArrayList<>();
    List<String> lapsed = listNodeIds(nodes, FleetHealth::isStoreUnavailable);
    if (!lapsed.isEmpty()) {
      problems.add(
          "The store is unavailable to %d of %d nodes, which cannot renew their leases: %s"
              .formatted(lapsed.size(), nodes.size(), formatNodeIds(lapsed)));
    }
    List<String> disputed =
        listNodeIds(nodes, node -> node.getGaugesOrDefault("date_disputed", 0) > 0);
    if (!disputed.isEmpty()) {
      problems.add(
          "The store's Date contradicts most wall clocks on %d of %d nodes, which give cells no time: %s"
              .formatted(disputed.size(), nodes.size(), formatNodeIds(disputed)));
    }
    addDamage(problems, nodes, "damaged_shards", "Damaged shards");
    addDamage(problems, nodes, "damaged_key_files", "Damaged files of idempotency keys");
    addDamage(problems, nodes, "failed_recoveries", "Recoveries blocked by damaged objects");
    return problems;
  }

  /** Unless the node was paused, only the store or the path to it prevents a renewal. */
  static boolean isStoreUnavailable(NodeDescription node) {
    return node.getState().equals("lease_lapsed") && !node.getResumedFromPause();
  }

  private static void addDamage(
      List<String> problems, List<NodeDescription> nodes, String gauge, String title) {
    long count = nodes.stream().mapToLong(node -> node.getGaugesOrDefault(gauge, 0)).sum();
    if (count > 0) {
      problems.add(
          "%s: %d. The missing or corrupt objects are named in the logs of %s"
              .formatted(
                  title,
                  count,
                  formatNodeIds(
                      listNodeIds(nodes, node -> node.getGaugesOrDefault(gauge, 0) > 0))));
    }
  }

  private static List<String> listNodeIds(
      List<NodeDescription> nodes, Predicate<NodeDescription> filter) {
    return nodes.stream().filter(filter).map(NodeDescription::getNodeId).sorted().toList();
  }

  private static String formatNodeIds(List<String> nodeIds) {
    int omittedCount = nodeIds.size() - MAX_NAMED_NODES;
    return nodeIds.stream()
        .limit(MAX_NAMED_NODES)
        .collect(
            Collectors.joining(", ", "", omittedCount > 0 ? " and " + omittedCount + " more" : ""));
  }
}
