package io.cellfleet.cli.rollout;

import io.cellfleet.cli.operator.FleetView;
import io.cellfleet.cli.rollout.RolloutRecord.NodeProgress;
import io.cellfleet.cli.rollout.RolloutRecord.Phase;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Chooses the next command of a rollout that has not stopped. Its methods are pure.
 *
 * <p>Invariants: at most {@code maxUnavailable} nodes are unavailable, which the gate cannot ensure
 * because it does not count stopped nodes; at most {@code surgeCount} successors run beside a node
 * that has not drained; a ready node is drained only through an open gate; and the first node is
 * replaced alone, as the canary.
 */
final class ActionPlanner {
  /** One lost call makes a ready node unreachable in a view, which can be about 2 s old. */
  private static final Duration UNREACHABLE_CONFIRMATION_DELAY = Duration.ofSeconds(5);

  /**
   * What a run has seen of the fleet.
   *
   * @param isCurrent false if the latest poll has failed, so that {@code fleet} is older
   * @param gatedIds the nodes for which {@link #needsGate} was true in any view
   * @param busyIds the nodes for which a command is running
   */
  record Observation(
      FleetView fleet,
      boolean isCurrent,
      Set<String> gatedIds,
      Set<String> busyIds,
      Duration runTime) {}

  /** The gate check that must pass before an action. */
  enum GateCheck {
    NONE,
    /** The action stops no ready node, so the gate need not protect the last one. */
    ALLOW_DOWNTIME,
    FULL
  }

  sealed interface Action {
    /** Restarts {@code node} or, in a surge, stops it. */
    record ReplaceNode(NodeProgress node, GateCheck gateCheck) implements Action {}

    /** Starts the successors of {@code nodes}, or stops those that are stale. */
    record StartSuccessors(List<NodeProgress> nodes, GateCheck gateCheck) implements Action {}

    /** Counts as a closed gate. */
    record AwaitReadyPeer(String nodeId) implements Action {}
  }

  private ActionPlanner() {}

  /**
   * Returns the possible actions, best first. The caller runs the first whose gate check passes.
   */
  static List<Action> planActions(
      RolloutRecord record, RolloutSettings settings, Observation observation) {
    boolean isCanaryDone = !record.listNodes(Phase.DONE).isEmpty();
    List<NodeProgress> waiting =
        record.listReplacements().stream()
            .limit(isCanaryDone ? Long.MAX_VALUE : 1)
            .filter(node -> !node.hasPhase(Phase.REPLACING, Phase.DONE))
            .toList();
    // A node that has drained into its successor takes nothing from the fleet while it exits.
    long unavailableCount =
        record.listNodes(Phase.REPLACING).stream()
            .filter(node -> !node.hasSuccessor() || observation.fleet().isInService(node.nodeId()))
            .count();

    List<Action> actions = new ArrayList<>();
    if (!waiting.isEmpty()
        && waiting.getFirst().hasPhase(Phase.AWAITING_DRAIN, Phase.AWAITING_RETRY)
        && unavailableCount < settings.maxUnavailable()) {
      planReplacement(waiting.getFirst(), record, settings, observation).ifPresent(actions::add);
    }
    List<NodeProgress> needingSuccessor =
        waiting.stream()
            .limit(Math.max(0, settings.surgeCount() - unavailableCount))
            .filter(node -> node.hasPhase(Phase.NEEDS_SUCCESSOR, Phase.STALE_SUCCESSOR))
            .filter(node -> !observation.busyIds().contains(node.nodeId()))
            .toList();
    if (!needingSuccessor.isEmpty()) {
      // The gate judges the canary before the second successor starts.
      boolean awaitsCanary =
          record.listNodes(Phase.DONE).size() == 1
              && record.listNodes(Phase.STARTING_SUCCESSOR, Phase.REPLACING).isEmpty();
      actions.add(
          new Action.StartSuccessors(
              needingSuccessor, awaitsCanary ? GateCheck.ALLOW_DOWNTIME : GateCheck.NONE));
    }
    return actions;
  }

  /**
   * Restarting a node that is not ready takes nothing from the fleet, and the node itself may close
   * the gate. If the node that answers is not ready either, the store may be unavailable to all.
   */
  static boolean needsGate(String nodeId, FleetView fleet) {
    return fleet.isServedByReadyNode() ? fleet.isReady(nodeId) : fleet.isInService(nodeId);
  }

  private static Optional<Action> planReplacement(
      NodeProgress node, RolloutRecord record, RolloutSettings settings, Observation observation) {
    FleetView fleet = observation.fleet();
    String nodeId = node.nodeId();
    List<String> replacingIds =
        record.listNodes(Phase.REPLACING).stream().map(NodeProgress::nodeId).toList();
    // Without the node that serves the view, a surge may be unable to verify the other stops.
    if (node.hasSuccessor() && fleet.servedBy().equals(nodeId) && !replacingIds.isEmpty()) {
      return Optional.empty();
    }
    if (!observation.gatedIds().contains(nodeId) && !needsGate(nodeId, fleet)) {
      boolean isUnconfirmed =
          fleet.findNode(nodeId).filter(found -> !found.isReachable()).isPresent()
              && observation.runTime().compareTo(UNREACHABLE_CONFIRMATION_DELAY) < 0;
      return isUnconfirmed
          ? Optional.empty()
          : Optional.of(new Action.ReplaceNode(node, GateCheck.NONE));
    }
    // The gate has this condition too, but counts a node as ready until its signal arrives.
    boolean hasReadyPeer =
        fleet.nodes().stream()
            .filter(peer -> !peer.nodeId().equals(nodeId) && !replacingIds.contains(peer.nodeId()))
            .anyMatch(FleetView.Node::isReady);
    if (!hasReadyPeer && !settings.allowDowntime()) {
      return Optional.of(new Action.AwaitReadyPeer(nodeId));
    }
    boolean mayBeReady =
        !observation.isCurrent() || !fleet.isServedByReadyNode() || fleet.isReady(nodeId);
    return Optional.of(
        new Action.ReplaceNode(node, mayBeReady ? GateCheck.FULL : GateCheck.ALLOW_DOWNTIME));
  }
}
