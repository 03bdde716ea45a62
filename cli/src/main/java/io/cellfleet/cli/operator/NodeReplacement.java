package io.cellfleet.cli.operator;

import io.cellfleet.cli.CommandException;
import io.cellfleet.cli.operator.RolloutAction.Kind;
import io.cellfleet.cli.operator.RolloutAction.Outcome;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The progress of one node in a rollout. Without surge it is restarted. With surge its successor is
 * started, and it is then stopped. Not thread-safe.
 */
final class NodeReplacement {
  enum Phase {
    NEEDS_SUCCESSOR,
    STARTING_SUCCESSOR,
    AWAITING_DRAIN,
    /** The node is being restarted or stopped. */
    REPLACING,
    DONE,
    FAILED
  }

  final String nodeId;

  /** The id of the node with the target version, which equals {@link #nodeId} without surge. */
  final String successorId;

  private final Rollout.Settings settings;
  private Phase phase;
  private @Nullable RolloutAction action;

  NodeReplacement(String nodeId, Rollout.Settings settings, FleetView fleet) {
    this.nodeId = nodeId;
    this.settings = settings;
    successorId =
        settings.surgeCount() > 0 ? buildSuccessorId(nodeId, settings.version(), fleet) : nodeId;
    // An interrupted rollout may have left a successor.
    phase =
        settings.surgeCount() == 0
                || fleet.findNode(successorId).filter(FleetView.Node::isReady).isPresent()
            ? Phase.AWAITING_DRAIN
            : Phase.NEEDS_SUCCESSOR;
  }

  Phase getPhase() {
    return phase;
  }

  void startSuccessor(FleetView fleet) throws IOException {
    action = new RolloutAction(Kind.START, successorId, nodeId, settings, fleet);
    phase = Phase.STARTING_SUCCESSOR;
  }

  void startDrain(FleetView fleet) throws IOException {
    if (settings.surgeCount() > 0 && !fleet.isInService(successorId)) {
      throw new CommandException(
          "%s left the fleet before it replaced %s".formatted(successorId, nodeId));
    }
    action =
        new RolloutAction(
            settings.surgeCount() > 0 ? Kind.STOP : Kind.RESTART, nodeId, nodeId, settings, fleet);
    phase = Phase.REPLACING;
  }

  /** Returns the outcome of the current action. One that has ended is returned only once. */
  Outcome pollOutcome(FleetView fleet, @Nullable String fleetError) {
    Outcome outcome =
        action == null ? new Outcome.InProgress() : action.pollOutcome(fleet, fleetError);
    if (!(outcome instanceof Outcome.InProgress)) {
      action = null;
      Phase nextPhase = phase == Phase.REPLACING ? Phase.DONE : Phase.AWAITING_DRAIN;
      phase = outcome instanceof Outcome.Failed ? Phase.FAILED : nextPhase;
    }
    return outcome;
  }

  /** A node that has drained into its successor takes nothing from the fleet while it exits. */
  boolean isUnavailable(FleetView fleet) {
    return phase == Phase.REPLACING && (settings.surgeCount() == 0 || fleet.isInService(nodeId));
  }

  /** Replaces the suffix that an earlier surge added, so ids do not grow with each deploy. */
  private static String buildSuccessorId(String nodeId, String version, FleetView fleet) {
    String suffix =
        fleet
            .findNode(nodeId)
            .map(node -> "-" + node.appVersion())
            .filter(nodeId::endsWith)
            .orElse("");
    String baseId = nodeId.substring(0, nodeId.length() - suffix.length());
    // After a stopped surge, a node and its successor both run, and each needs its own successor.
    boolean baseIdShared =
        fleet.nodes().stream()
            .filter(node -> !node.nodeId().equals(nodeId) && !node.appVersion().equals(version))
            .anyMatch(node ->
                node.nodeId().equals(baseId)
                    || node.nodeId().equals(baseId + "-" + node.appVersion()));
    return (baseIdShared ? nodeId : baseId) + "-" + version;
  }
}
