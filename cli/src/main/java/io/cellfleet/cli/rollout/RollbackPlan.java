package io.cellfleet.cli.rollout;

import io.cellfleet.cli.operator.FleetView;
import io.cellfleet.cli.rollout.RolloutRecord.NodeProgress;
import io.cellfleet.cli.rollout.RolloutRecord.Phase;
import java.util.List;

/**
 * What reverts a stopped rollout, as a pure function of its record and the fleet.
 *
 * @param unusedSuccessors the nodes whose successor may be running, but has replaced nothing
 * @param changedIds the nodes that run the target version, or may do so after their command
 * @param failedStops the nodes of a surge that may still run although they have been replaced
 */
record RollbackPlan(
    List<NodeProgress> unusedSuccessors, List<String> changedIds, List<NodeProgress> failedStops) {
  static RollbackPlan forRecord(RolloutRecord record, FleetView fleet) {
    List<NodeProgress> unused =
        record
            .listNodes(Phase.STALE_SUCCESSOR, Phase.STARTING_SUCCESSOR, Phase.AWAITING_DRAIN)
            .stream()
            .filter(node -> node.hasSuccessor() && !isReplaced(node, fleet))
            .toList();
    List<String> unusedIds = unused.stream().map(NodeProgress::successorId).toList();
    return new RollbackPlan(
        unused,
        record.nodes().stream()
            .filter(node -> node.phase() == Phase.SKIPPED || isReplaced(node, fleet))
            .map(NodeProgress::successorId)
            .filter(nodeId -> !unusedIds.contains(nodeId))
            .distinct()
            .toList(),
        record.listNodes(Phase.REPLACING).stream().filter(NodeProgress::hasSuccessor).toList());
  }

  /** A command that has failed may still take effect, and a node may have left by itself. */
  private static boolean isReplaced(NodeProgress node, FleetView fleet) {
    return node.hasPhase(Phase.AWAITING_RETRY, Phase.REPLACING, Phase.DONE)
        || (node.phase() == Phase.AWAITING_DRAIN
            && node.hasSuccessor()
            && !isStaying(node.nodeId(), fleet));
  }

  static boolean isStaying(String nodeId, FleetView fleet) {
    return fleet.findNode(nodeId).filter(node -> !node.isLeaving()).isPresent();
  }
}
