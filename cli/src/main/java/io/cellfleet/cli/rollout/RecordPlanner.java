package io.cellfleet.cli.rollout;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multiset;
import io.cellfleet.cli.operator.FleetView;
import io.cellfleet.cli.rollout.RolloutRecord.NodeProgress;
import io.cellfleet.cli.rollout.RolloutRecord.Phase;
import io.cellfleet.cli.rollout.RolloutRecord.State;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Derives the record of a new run from the previous record and the fleet. Its methods are pure. */
final class RecordPlanner {
  private RecordPlanner() {}

  static RolloutRecord createRecord(
      RolloutSettings settings, FleetView fleet, Optional<RolloutRecord> previous) {
    String version = settings.version();
    Optional<String> stableVersion =
        previous.flatMap(record -> findStableVersion(record, version, fleet));
    Optional<String> otherVersion = findMostCommonOtherVersion(version, fleet);
    // Without a record of these versions, only their start dates can order them.
    boolean isRollback =
        stableVersion
            .map(stable ->
                stable.equals(version)
                    && (otherVersion.isPresent()
                        || previous.orElseThrow().state() != State.COMPLETE))
            .orElseGet(() -> fleet.hasNewerVersion(version));
    String fromVersion =
        stableVersion.filter(stable -> !stable.equals(version)).or(() -> otherVersion).orElse(null);
    return createRecord(settings, fleet, previous, fromVersion, isRollback);
  }

  /** Returns the record of the run with which {@code --rollback} reverts {@code stopped}. */
  static RolloutRecord createRollbackRecord(
      RolloutSettings settings, FleetView fleet, RolloutRecord stopped) {
    return createRecord(
        settings, fleet, Optional.of(stopped), stopped.toVersion(), /* isRollback= */ true);
  }

  private static RolloutRecord createRecord(
      RolloutSettings settings,
      FleetView fleet,
      Optional<RolloutRecord> previous,
      @Nullable String fromVersion,
      boolean isRollback) {
    String version = settings.version();
    List<NodeProgress> recordedNodes =
        previous
            .filter(record -> record.toVersion().equals(version))
            .map(RolloutRecord::listAllNodes)
            .orElse(List.of());
    List<NodeProgress> nodes =
        planNodes(settings, fleet, recordedNodes, listPendingRestarts(previous, version));
    return new RolloutRecord(
        version,
        fromVersion,
        isRollback,
        State.RUNNING,
        /* stopReason= */ null,
        nodes,
        recordedNodes.stream()
            .filter(NodeProgress::hasSuccessor)
            .filter(recorded ->
                nodes.stream().noneMatch(node -> node.nodeId().equals(recorded.nodeId())))
            .toList());
  }

  /**
   * A version that no node runs counts only for a run that resumes or reverts an unfinished one,
   * because other tools may have deployed since the record was written.
   */
  private static Optional<String> findStableVersion(
      RolloutRecord previous, String version, FleetView fleet) {
    // A surge that ends by stopping every --admin node cannot store its last stop.
    boolean isUnfinished =
        previous.state() == State.STOPPED
            || previous.listReplacements().stream()
                .anyMatch(node ->
                    node.phase() != Phase.DONE
                        && !(node.phase() == Phase.REPLACING && node.hasSuccessor()));
    boolean continuesPrevious =
        isUnfinished
            && (version.equals(previous.toVersion()) || version.equals(previous.fromVersion()))
            && fleet.nodes().stream()
                .map(FleetView.Node::appVersion)
                .allMatch(running ->
                    running.isEmpty()
                        || running.equals(previous.toVersion())
                        || running.equals(previous.fromVersion()));
    return previous
        .findStableVersion()
        .filter(stable ->
            continuesPrevious
                || fleet.nodes().stream().anyMatch(node -> node.appVersion().equals(stable)));
  }

  private static Optional<String> findMostCommonOtherVersion(String version, FleetView fleet) {
    Multiset<String> versions =
        ImmutableMultiset.copyOf(fleet.nodes().stream().map(FleetView.Node::appVersion).toList());
    return versions.stream()
        .filter(other -> !other.isEmpty() && !other.equals(version))
        .max(Comparator.comparingInt(versions::count));
  }

  /** Returns the nodes that may yet restart with another version than {@code version}. */
  private static List<String> listPendingRestarts(
      Optional<RolloutRecord> previous, String version) {
    return previous.filter(record -> !record.toVersion().equals(version)).stream()
        .flatMap(record -> record.listNodes(Phase.REPLACING).stream())
        .filter(node -> !node.hasSuccessor())
        .map(NodeProgress::nodeId)
        .toList();
  }

  /**
   * A drain fills the node that was restarted before it, so in this order the cells stay in their
   * zone. The zone of the node through which the fleet is observed comes last, like that node.
   */
  private static List<String> listNodesByZone(FleetView fleet) {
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

  /**
   * Nodes that are not ready come first, since they close the gate. The node through which the
   * fleet is observed comes last, except for a ready node whose command is likely to fail again.
   */
  private static List<NodeProgress> planNodes(
      RolloutSettings settings,
      FleetView fleet,
      List<NodeProgress> recordedNodes,
      List<String> pendingRestarts) {
    List<String> nodeIds =
        settings.nodeIds().isEmpty() ? listNodesByZone(fleet) : settings.nodeIds();
    return nodeIds.stream()
        .distinct()
        .sorted(
            Comparator.comparing((String nodeId) -> ActionPlanner.needsGate(nodeId, fleet))
                .thenComparing(pendingRestarts::contains)
                .thenComparing(fleet.servedBy()::equals))
        .map(nodeId -> {
          if (!pendingRestarts.contains(nodeId) && canSkipNode(nodeId, settings, fleet)) {
            return new NodeProgress(nodeId, nodeId, Phase.SKIPPED);
          }
          return settings.isSurge()
              ? planSuccessor(nodeId, settings.version(), fleet, recordedNodes)
              : new NodeProgress(nodeId, nodeId, Phase.AWAITING_DRAIN);
        })
        .toList();
  }

  /** A node that is leaving may be in a restart, and return with another version. */
  private static boolean canSkipNode(String nodeId, RolloutSettings settings, FleetView fleet) {
    return fleet
        .findNode(nodeId)
        .filter(node -> node.appVersion().equals(settings.version()))
        .filter(node -> settings.isSurge() || !node.isLeaving())
        .isPresent();
  }

  private static NodeProgress planSuccessor(
      String nodeId, String version, FleetView fleet, List<NodeProgress> recordedNodes) {
    Optional<NodeProgress> recorded =
        recordedNodes.stream()
            .filter(node -> node.nodeId().equals(nodeId) && node.hasSuccessor())
            .filter(node -> node.phase() != Phase.NEEDS_SUCCESSOR)
            .findFirst();
    String successorId =
        recorded
            .map(NodeProgress::successorId)
            .orElseGet(() -> SuccessorIds.buildSuccessorId(nodeId, version, fleet));
    Phase phase;
    if (SuccessorIds.findRunningSuccessor(successorId, version, fleet).isPresent()) {
      phase = fleet.findNode(nodeId).isPresent() ? Phase.AWAITING_DRAIN : Phase.SKIPPED;
    } else {
      // A process without a lease is in no view of the fleet.
      phase =
          recorded
                  .filter(node -> node.hasPhase(Phase.STARTING_SUCCESSOR, Phase.STALE_SUCCESSOR))
                  .isPresent()
              ? Phase.STALE_SUCCESSOR
              : Phase.NEEDS_SUCCESSOR;
    }
    return new NodeProgress(nodeId, successorId, phase);
  }

  /** Describes each node of {@code record} that would get no successor of its own. */
  static List<String> listConflicts(RolloutRecord record, FleetView fleet) {
    List<String> conflicts = new ArrayList<>();
    Set<String> successorIds = new HashSet<>();
    for (NodeProgress node : record.nodes().stream().filter(NodeProgress::hasSuccessor).toList()) {
      if (!successorIds.add(node.successorId())) {
        conflicts.add(
            "%s would be the successor of both %s and another node; list only one of them in --node-ids"
                .formatted(node.successorId(), node.nodeId()));
      }
      if (fleet
          .findNode(node.successorId())
          .filter(running -> !SuccessorIds.mayRunVersion(running, record.toVersion()))
          .isPresent()) {
        conflicts.add(
            "the successor of %s would have the id %s, but that node runs another version than %s"
                .formatted(node.nodeId(), node.successorId(), record.toVersion()));
      }
    }
    return conflicts;
  }
}
