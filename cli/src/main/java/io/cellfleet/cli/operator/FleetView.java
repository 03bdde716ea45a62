package io.cellfleet.cli.operator;

import com.google.common.base.Strings;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** The body of {@code GET /v1/fleet}, with the nodes in the natural order of their ids. */
public record FleetView(
    String servedBy,
    List<Node> nodes,
    List<Failure> failures,
    List<String> problems,
    ClusterVersionView clusterVersion) {
  private static final Pattern NUMBER = Pattern.compile("\\d+");

  /** One incarnation. After a crash, a node id can have two until the earlier one is fenced. */
  public record Node(
      String nodeId,
      String incarnation,
      String state,
      String appVersion,
      String zone,
      String cellUrl,
      long startDateSeconds,
      Long versionStartDateSeconds,
      long ownedShardCount,
      long residentCellCount,
      long residentBytes,
      long memoryLimitBytes,
      Map<String, Long> gauges,
      Map<String, Long> counters,
      JsonNode hotCells,
      JsonNode recentMoves) {
    public Node {
      // An unreachable node has no such date. The gate also substitutes the date of the lease.
      versionStartDateSeconds =
          Objects.requireNonNullElse(versionStartDateSeconds, startDateSeconds);
    }

    public boolean isReady() {
      return state.equals("ready");
    }

    public boolean isStarting() {
      return state.equals("starting");
    }

    public boolean isReachable() {
      return !state.equals("unreachable");
    }

    /** Returns whether the node is draining or drained, which only a restart reverses. */
    public boolean isLeaving() {
      return state.equals("draining") || state.equals("drained");
    }

    public long getGauge(String name) {
      return gauges.getOrDefault(name, 0L);
    }

    public long getCounter(String name) {
      return counters.getOrDefault(name, 0L);
    }
  }

  /** The latest failure of a node id. */
  public record Failure(
      String nodeId,
      String incarnation,
      String appVersion,
      String zone,
      long startDateSeconds,
      long failureDateSeconds,
      boolean rejoined) {}

  public FleetView(String servedBy, List<Node> nodes) {
    this(
        servedBy, nodes, List.of(), List.of(), ClusterVersionView.forPreviousReleaseNode(servedBy));
  }

  public FleetView {
    clusterVersion =
        Objects.requireNonNullElse(
            clusterVersion, ClusterVersionView.forPreviousReleaseNode(servedBy));
    nodes =
        nodes.stream()
            .sorted(
                Comparator.comparing((Node node) -> padNumbers(node.nodeId()))
                    .thenComparingLong(Node::startDateSeconds))
            .toList();
  }

  /** Returns the latest incarnation of {@code nodeId}. */
  public Optional<Node> findNode(String nodeId) {
    return nodes.reversed().stream().filter(node -> node.nodeId().equals(nodeId)).findFirst();
  }

  public Optional<Node> findIncarnation(String incarnation) {
    return nodes.stream().filter(node -> node.incarnation().equals(incarnation)).findFirst();
  }

  public boolean isReady(String nodeId) {
    return findNode(nodeId).filter(Node::isReady).isPresent();
  }

  /** A node that is not ready may know only a part of the fleet, or reach only a part. */
  public boolean isServedByReadyNode() {
    return isReady(servedBy);
  }

  public boolean isServedByLeavingNode() {
    return findNode(servedBy).filter(Node::isLeaving).isPresent();
  }

  /** Returns whether {@code nodeId} is neither stopped nor drained. */
  public boolean isInService(String nodeId) {
    return findNode(nodeId).filter(node -> !node.state().equals("drained")).isPresent();
  }

  /**
   * Returns whether the fleet runs {@code version} and has begun to run another one since, so that
   * a rollout to {@code version} is a rollback.
   */
  public boolean hasNewerVersion(String version) {
    Map<String, Long> datesByVersion =
        nodes.stream()
            .filter(node -> !node.appVersion().isEmpty())
            .collect(Collectors.toMap(Node::appVersion, Node::versionStartDateSeconds, Math::min));
    long dateSeconds = datesByVersion.getOrDefault(version, Long.MAX_VALUE);
    return datesByVersion.values().stream().anyMatch(otherSeconds -> otherSeconds > dateSeconds);
  }

  /** Counts the shards of reachable nodes that still remember idempotency keys for 2 minutes. */
  public long countFormat1Shards() {
    return nodes.stream().mapToLong(node -> node.getGauge("format_1_shards")).sum();
  }

  /** Describes the cluster version, and the shards that a finalization has yet to upgrade. */
  public String formatClusterVersion() {
    return clusterVersion.formatText()
        + (clusterVersion.finalized() && countFormat1Shards() > 0
            ? ", but %d shards have yet to be upgraded".formatted(countFormat1Shards())
            : "");
  }

  private static String padNumbers(String nodeId) {
    return NUMBER.matcher(nodeId).replaceAll(number -> Strings.padStart(number.group(), 20, '0'));
  }
}
