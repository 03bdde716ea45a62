package io.cellfleet.cli.rollout;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multiset;
import io.cellfleet.cli.operator.FleetView;
import io.cellfleet.cli.rollout.RolloutRecord.NodeProgress;
import io.cellfleet.cli.rollout.RolloutRecord.Phase;
import io.cellfleet.cli.rollout.RolloutRecord.State;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
    return createRecord(
        new NodePlanner(settings, fleet, previous, /* isAutomaticRollback= */ false),
        version,
        fromVersion,
        isRollback);
  }

  /** Returns the record of the run with which {@code --rollback} reverts {@code stopped}. */
  static RolloutRecord createRollbackRecord(
      RolloutSettings settings, FleetView fleet, RolloutRecord stopped) {
    return createRecord(
        new NodePlanner(settings, fleet, Optional.of(stopped), /* isAutomaticRollback= */ true),
        settings.version(),
        stopped.toVersion(),
        /* isRollback= */ true);
  }

  private static RolloutRecord createRecord(
      NodePlanner planner, String version, @Nullable String fromVersion, boolean isRollback) {
    List<NodeProgress> nodes = planner.planNodes();
    return new RolloutRecord(
        version,
        fromVersion,
        isRollback,
        State.RUNNING,
        /* stopReason= */ null,
        nodes,
        planner.listEarlierNodes(nodes));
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

  /** Describes each node of {@code record} that would get no successor of its own. */
  static List<String> listConflicts(RolloutRecord record, FleetView fleet) {
    List<String> conflicts = new ArrayList<>();
    Map<String, String> nodeIdsBySuccessor = new HashMap<>();
    for (NodeProgress node : record.nodes().stream().filter(NodeProgress::hasSuccessor).toList()) {
      String otherId = nodeIdsBySuccessor.putIfAbsent(node.successorId(), node.nodeId());
      if (otherId != null) {
        conflicts.add(
            "%s could be the successor of both %s and %s; list only one of them in --node-ids"
                .formatted(node.successorId(), otherId, node.nodeId()));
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
