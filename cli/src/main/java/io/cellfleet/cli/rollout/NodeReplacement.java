package io.cellfleet.cli.rollout;

import io.cellfleet.cli.CommandException;
import io.cellfleet.cli.operator.FleetView;
import io.cellfleet.cli.rollout.RolloutAction.Kind;
import io.cellfleet.cli.rollout.RolloutAction.Outcome;
import java.io.IOException;
import java.util.Optional;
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
  private @Nullable UpgradedNodeMonitor monitor;
  private boolean drainStarted;

  /** From the stop of a successor that an earlier run has started until its new start. */
  private boolean stoppingEarlierSuccessor;

  NodeReplacement(String nodeId, Rollout.Settings settings, FleetView fleet) {
    this.nodeId = nodeId;
    this.settings = settings;
    successorId =
        settings.surgeCount() > 0
            ? SuccessorIds.buildSuccessorId(nodeId, settings.version(), fleet)
            : nodeId;
    if (settings.surgeCount() > 0) {
      // An interrupted rollout may have left a successor, which may still be starting.
      monitor =
          SuccessorIds.findRunningSuccessor(successorId, settings.version(), fleet)
              .map(node -> new UpgradedNodeMonitor(node, settings))
              .orElse(null);
    }
    phase =
        settings.surgeCount() > 0 && monitor == null ? Phase.NEEDS_SUCCESSOR : Phase.AWAITING_DRAIN;
  }

  Phase getPhase() {
    return phase;
  }

  /** Is present once the node with the target version has joined the fleet. */
  Optional<UpgradedNodeMonitor> findMonitor() {
    return Optional.ofNullable(monitor);
  }

  /**
   * Returns whether the node with the target version has replaced the previous one, or may do so. A
   * command that has failed may still take effect.
   */
  boolean hasReplacedNode(FleetView fleet) {
    return drainStarted
        || (monitor != null && fleet.findNode(nodeId).filter(node -> !node.isLeaving()).isEmpty());
  }

  /** If an earlier run may have started the successor, this only stops that process. */
  void startSuccessor(FleetView fleet) throws IOException {
    stoppingEarlierSuccessor =
        !StartMarker.forNode(successorId, settings.command()).createFile()
            && !stoppingEarlierSuccessor;
    action =
        stoppingEarlierSuccessor
            ? new RolloutAction(Kind.STOP, successorId, successorId, settings, fleet)
            : new RolloutAction(Kind.START, successorId, nodeId, settings, fleet);
    phase = Phase.STARTING_SUCCESSOR;
  }

  boolean isStoppingEarlierSuccessor() {
    return stoppingEarlierSuccessor;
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
    drainStarted = true;
  }

  /** Returns the outcome of the current action. One that has ended is returned only once. */
  Outcome pollOutcome(FleetView fleet, @Nullable String fleetError) {
    Outcome outcome =
        action == null ? new Outcome.InProgress() : action.pollOutcome(fleet, fleetError);
    if (!(outcome instanceof Outcome.InProgress)) {
      action = null;
      // The stop command may fail because that process has already exited.
      if (stoppingEarlierSuccessor
          && (outcome instanceof Outcome.Succeeded || fleet.findNode(successorId).isEmpty())) {
        phase = Phase.NEEDS_SUCCESSOR;
        return new Outcome.InProgress();
      }
      Phase nextPhase = phase == Phase.REPLACING ? Phase.DONE : Phase.AWAITING_DRAIN;
      phase = outcome instanceof Outcome.Failed ? Phase.FAILED : nextPhase;
      if (monitor == null && phase != Phase.FAILED) {
        monitor = new UpgradedNodeMonitor(fleet.findNode(successorId).orElseThrow(), settings);
      }
    }
    return outcome;
  }

  /** A node that has drained into its successor takes nothing from the fleet while it exits. */
  boolean isUnavailable(FleetView fleet) {
    return phase == Phase.REPLACING && (settings.surgeCount() == 0 || fleet.isInService(nodeId));
  }
}
