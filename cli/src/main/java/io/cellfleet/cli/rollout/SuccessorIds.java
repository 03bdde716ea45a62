package io.cellfleet.cli.rollout;

import io.cellfleet.cli.operator.FleetView;
import java.util.Optional;

/**
 * Relates the id of a node to that of its successor in a surge: {@code web-v1} to {@code web-v2}.
 */
final class SuccessorIds {
  private SuccessorIds() {}

  /** Replaces the suffix that an earlier surge added, so ids do not grow with each deploy. */
  static String buildSuccessorId(String nodeId, String version, FleetView fleet) {
    String suffix =
        fleet
            .findNode(nodeId)
            .map(node -> formatSuffix(node.appVersion()))
            .filter(nodeId::endsWith)
            .orElse("");
    String baseId = nodeId.substring(0, nodeId.length() - suffix.length());
    String shortId = baseId + formatSuffix(version);
    // The suffix of node-1 is an index, not the version 1, if there is also a node-3.
    boolean mayBeIndex = suffix.matches("-\\d+");
    // After a stopped surge, a node and its successor both run, and each needs its own successor.
    boolean baseIdShared =
        fleet.nodes().stream()
            .filter(node -> !node.nodeId().equals(nodeId))
            .filter(node -> !(node.nodeId().equals(shortId) && mayRunVersion(node, version)))
            .anyMatch(node ->
                node.nodeId().equals(shortId)
                    || (mayBeIndex && node.nodeId().startsWith(baseId + "-"))
                    || (!node.appVersion().equals(version)
                        && (node.nodeId().equals(baseId)
                            || node.nodeId().equals(baseId + formatSuffix(node.appVersion())))));
    return baseIdShared ? nodeId + formatSuffix(version) : shortId;
  }

  static Optional<FleetView.Node> findRunningSuccessor(
      String successorId, String version, FleetView fleet) {
    return fleet
        .findNode(successorId)
        .filter(node -> node.isReachable() && !node.isLeaving() && mayRunVersion(node, version));
  }

  /**
   * Returns the id of the node into which an earlier surge has drained the stopped node {@code
   * nodeId}. That node reports no version, so unless its id ends with that of a running node, any
   * suffix may be the one that the surge replaced.
   */
  static Optional<String> findCompletedSuccessor(
      String nodeId, RolloutSettings settings, FleetView fleet) {
    int minBaseLength =
        fleet.nodes().stream()
            .map(node -> formatSuffix(node.appVersion()))
            .filter(nodeId::endsWith)
            .mapToInt(suffix -> nodeId.length() - suffix.length())
            .min()
            .orElse(0);
    for (int end = nodeId.length();
        end > 0 && end >= minBaseLength;
        end = nodeId.lastIndexOf('-', end - 1)) {
      String baseId = nodeId.substring(0, end);
      String successorId = baseId + formatSuffix(settings.version());
      if ((baseId.equals(nodeId) || !settings.nodeIds().contains(baseId))
          && findRunningSuccessor(successorId, settings.version(), fleet).isPresent()) {
        return Optional.of(successorId);
      }
    }
    return Optional.empty();
  }

  /** Replaces each character of {@code version} that {@code --node-id} refuses. */
  private static String formatSuffix(String version) {
    return "-" + version.replaceAll("[^A-Za-z0-9._-]", "_");
  }

  /** A node reports no version until its first lease is written. */
  static boolean mayRunVersion(FleetView.Node node, String version) {
    return node.appVersion().isEmpty() || node.appVersion().equals(version);
  }
}
