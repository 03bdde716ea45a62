package io.cellfleet.cli.operator;

import java.util.List;
import java.util.Objects;

/**
 * The member {@code clusterVersion} of the fleet view.
 *
 * @param remainingSeconds the time until the automatic finalization, if both lists are empty
 * @param awaitsShardUpgrade in the result of a finalization, whether the bucket has not shown that
 *     every shard is upgraded
 */
public record ClusterVersionView(
    int version,
    boolean finalized,
    List<String> previousReleaseNodes,
    List<String> postponingNodes,
    long remainingSeconds,
    Boolean awaitsShardUpgrade) {
  public ClusterVersionView {
    awaitsShardUpgrade = Objects.requireNonNullElse(awaitsShardUpgrade, false);
  }

  /** A node of the previous release omits the member, and is a member only of such a fleet. */
  static ClusterVersionView forPreviousReleaseNode(String nodeId) {
    return new ClusterVersionView(1, false, List.of(nodeId), List.of(), 0, false);
  }

  public String formatText() {
    return "Cluster version: %d (%s)".formatted(version, describeState());
  }

  private String describeState() {
    if (finalized) {
      return "finalized";
    } else if (!previousReleaseNodes.isEmpty()) {
      return "not finalized: the previous release runs on "
          + String.join(", ", previousReleaseNodes);
    } else if (!postponingNodes.isEmpty()) {
      return "not finalized: postponed by " + String.join(", ", postponingNodes);
    }
    return "not finalized: that happens in about %d s, and ends rollbacks to the previous release"
        .formatted(remainingSeconds);
  }
}
