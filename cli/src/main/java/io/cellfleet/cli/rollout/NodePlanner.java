package io.cellfleet.cli.rollout;

import io.cellfleet.cli.operator.FleetView;
import io.cellfleet.cli.rollout.RolloutRecord.NodeProgress;
import io.cellfleet.cli.rollout.RolloutRecord.Phase;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Selects and orders the nodes of a new run, and derives the first phase of each. Immutable. */
final class NodePlanner {
  private final RolloutSettings settings;
  private final String version;
  private final FleetView fleet;
  private final boolean isAutomaticRollback;

  /** The nodes of earlier runs to {@link #version}. */
  private final List<NodeProgress> recordedNodes;

  private final List<String> unfinishedRestarts;

  /** The unfinished restarts that may have another version, so that their nodes are not skipped. */
  private final List<String> repeatedRestarts;

  /** The nodes of a surge to another version that still run {@link #version} beside a successor. */
  private final List<NodeProgress> unreplacedNodes;

  /**
   * @param isAutomaticRollback whether a {@link RollbackPlan} has selected the nodes
   */
  NodePlanner(
      RolloutSettings settings,
      FleetView fleet,
      Optional<RolloutRecord> previous,
      boolean isAutomaticRollback) {
    this.settings = settings;
    this.fleet = fleet;
    this.isAutomaticRollback = isAutomaticRollback;
    version = settings.version();
    Optional<RolloutRecord> resumed = previous.filter(record -> record.toVersion().equals(version));
    Optional<RolloutRecord> abandoned = previous.filter(_ -> resumed.isEmpty());
    recordedNodes = resumed.map(RolloutRecord::listAllNodes).orElse(List.of());
    unfinishedRestarts =
        previous
            .filter(record -> record.concernsFleet(fleet))
            .map(RolloutRecord::listUnfinishedRestarts)
            .orElse(List.of());
    repeatedRestarts =
        abandoned
            .map(RolloutRecord::listUnfinishedRestarts)
            .orElseGet(() ->
                recordedNodes.stream()
                    .filter(node -> node.phase() == Phase.AWAITING_RETRY)
                    .map(NodeProgress::nodeId)
                    .toList());
    unreplacedNodes =
        abandoned.filter(_ -> settings.isSurge() && !isAutomaticRollback).stream()
            .flatMap(record -> record.listAllNodes().stream())
            .filter(node -> node.hasSuccessor() && mayRunBesideSuccessor(node))
            .filter(node -> isReadyWithVersion(node.nodeId()))
            .toList();
  }

  /**
   * Nodes that are not ready come first, since they close the gate. The node through which the
   * fleet is observed comes last, except for a ready node whose command is likely to fail again.
   */
  List<NodeProgress> planNodes() {
    return (settings.nodeIds().isEmpty() ? streamAllNodeIds() : settings.nodeIds().stream())
        .distinct()
        .sorted(
            Comparator.comparing((String nodeId) -> ActionPlanner.needsGate(nodeId, fleet))
                .thenComparing(repeatedRestarts::contains)
                .thenComparing(fleet.servedBy()::equals))
        .map(this::planNode)
        .toList();
  }

  /** Returns the recorded nodes with a successor that {@code selectedNodes} lacks. */
  List<NodeProgress> listEarlierNodes(List<NodeProgress> selectedNodes) {
    return recordedNodes.stream()
        .filter(NodeProgress::hasSuccessor)
        .filter(recorded ->
            selectedNodes.stream().noneMatch(node -> node.nodeId().equals(recorded.nodeId())))
        .toList();
  }

  /** The fleet lacks a node that a restart has stopped, and a successor without a lease. */
  private Stream<String> streamAllNodeIds() {
    return Stream.of(
            listNodesByZone(),
            unfinishedRestarts,
            unreplacedNodes.stream().map(NodeProgress::successorId).toList())
        .flatMap(List::stream);
  }

  /**
   * A drain fills the node that was restarted before it, so in this order the cells stay in their
   * zone. The zone of the node through which the fleet is observed comes last, like that node.
   */
  private List<String> listNodesByZone() {
    List<String> lastZones =
        fleet.nodes().stream()
            .filter(node -> node.nodeId().equals(fleet.servedBy()))
            .map(FleetView.Node::zone)
            .toList();
    return fleet.nodes().stream()
        .sorted(
            Comparator.comparing((FleetView.Node node) -> lastZones.contains(node.zone()))
                .thenComparing(FleetView.Node::zone))
        .map(FleetView.Node::nodeId)
        .toList();
  }

  private NodeProgress planNode(String nodeId) {
    if (!repeatedRestarts.contains(nodeId) && canSkipNode(nodeId)) {
      return new NodeProgress(nodeId, nodeId, Phase.SKIPPED);
    }
    if (!settings.isSurge()) {
      return new NodeProgress(
          nodeId,
          nodeId,
          unfinishedRestarts.contains(nodeId) ? Phase.AWAITING_RETRY : Phase.AWAITING_DRAIN);
    }
    // A successor that has replaced nothing drains back into its predecessor.
    return unreplacedNodes.stream()
        .filter(predecessor -> predecessor.successorId().equals(nodeId))
        .findFirst()
        .map(predecessor -> new NodeProgress(nodeId, predecessor.nodeId(), Phase.AWAITING_DRAIN))
        .orElseGet(() -> planSuccessor(nodeId));
  }

  /** A node that is leaving may be in a restart, and return with another version. */
  private boolean canSkipNode(String nodeId) {
    return fleet
        .findNode(nodeId)
        .filter(node -> node.appVersion().equals(version))
        .filter(node -> settings.isSurge() || !node.isLeaving())
        .isPresent();
  }

  private NodeProgress planSuccessor(String nodeId) {
    Optional<NodeProgress> recorded =
        recordedNodes.stream()
            .filter(node -> node.nodeId().equals(nodeId) && node.hasSuccessor())
            .filter(node -> node.phase() != Phase.NEEDS_SUCCESSOR)
            .findFirst();
    String successorId =
        recorded
            .map(NodeProgress::successorId)
            .or(() -> findUnrecordedSuccessor(nodeId))
            .orElseGet(() -> SuccessorIds.buildSuccessorId(nodeId, version, fleet));
    Phase phase;
    if (SuccessorIds.findRunningSuccessor(successorId, version, fleet).isPresent()) {
      phase = fleet.findNode(nodeId).isPresent() ? Phase.AWAITING_DRAIN : Phase.SKIPPED;
    } else {
      // A process without a lease is in no view of the fleet.
      phase =
          recorded.filter(NodePlanner::isSuccessorStarting).isPresent()
              ? Phase.STALE_SUCCESSOR
              : Phase.NEEDS_SUCCESSOR;
    }
    return new NodeProgress(nodeId, successorId, phase);
  }

  /** A surge whose {@code --admin} nodes run 0.3.0 has a record only on its own machine. */
  private Optional<String> findUnrecordedSuccessor(String nodeId) {
    return isAutomaticRollback || fleet.findNode(nodeId).isPresent()
        ? Optional.empty()
        : SuccessorIds.findCompletedSuccessor(nodeId, settings, fleet)
            .filter(successorId ->
                recordedNodes.stream()
                    .noneMatch(
                        node -> node.hasSuccessor() && node.successorId().equals(successorId)));
  }

  private boolean mayRunBesideSuccessor(NodeProgress node) {
    return isSuccessorStarting(node)
        || (node.hasPhase(Phase.AWAITING_DRAIN, Phase.REPLACING)
            && fleet.findNode(node.successorId()).isPresent());
  }

  private boolean isReadyWithVersion(String nodeId) {
    return fleet
        .findNode(nodeId)
        .filter(node -> node.isReady() && node.appVersion().equals(version))
        .isPresent();
  }

  private static boolean isSuccessorStarting(NodeProgress node) {
    return node.hasPhase(Phase.STARTING_SUCCESSOR, Phase.STALE_SUCCESSOR);
  }
}
