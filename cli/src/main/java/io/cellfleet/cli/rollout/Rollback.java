package io.cellfleet.cli.rollout;

import com.google.common.util.concurrent.Uninterruptibles;
import io.cellfleet.cli.CommandException;
import io.cellfleet.cli.ErrorReporter;
import io.cellfleet.cli.operator.FleetReader;
import io.cellfleet.cli.operator.FleetView;
import io.cellfleet.cli.rollout.RolloutAction.Outcome;
import io.cellfleet.cli.rollout.RolloutRecord.NodeProgress;
import io.cellfleet.cli.rollout.RolloutRecord.Phase;
import io.cellfleet.cli.rollout.RolloutRecord.State;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Runs the {@link RollbackPlan} of a stopped rollout. Confined to the calling thread. */
final class Rollback {
  private final RolloutSettings settings;
  private final FleetReader client;
  private final RecordKeeper keeper;
  private final Consumer<String> progressHandler;
  private final List<String> failures = new ArrayList<>();

  Rollback(
      RolloutSettings settings,
      FleetReader client,
      RecordKeeper keeper,
      Consumer<String> progressHandler) {
    this.settings = settings;
    this.client = client;
    this.keeper = keeper;
    this.progressHandler = progressHandler;
  }

  /** Returns a sentence that describes the result. */
  String revertRollout(RolloutRecord stopped, FleetView latestFleet) {
    try {
      // Reverting a manual rollback would put the rejected version on every node.
      if (stopped.rollback()) {
        throw new CommandException(
            "the fleet has a newer version than %s, so this run was itself a rollback and is not reverted"
                .formatted(stopped.toVersion()));
      }
      String version = stopped.fromVersion();
      if (version == null) {
        throw new CommandException("no node ran another version than " + stopped.toVersion());
      }
      progressHandler.accept("Rolling back to " + version);
      RollbackPlan plan = RollbackPlan.forRecord(stopped, latestFleet);
      for (NodeProgress node : plan.unusedSuccessors()) {
        stopUnusedSuccessor(node);
      }
      if (!plan.changedIds().isEmpty()) {
        revertChangedNodes(version, plan, stopped, latestFleet);
      } else if (failures.isEmpty()) {
        keeper.saveRecord(
            new RolloutRecord(
                version,
                stopped.toVersion(),
                /* rollback= */ true,
                State.COMPLETE,
                /* stopReason= */ null,
                List.of(),
                List.of()));
      }
      if (!failures.isEmpty()) {
        throw new CommandException(String.join("; ", failures));
      }
      return "Rolled back to " + version;
    } catch (CommandException | IOException failure) {
      return "The rollback failed: " + ErrorReporter.describeFailure(failure);
    }
  }

  /** A failure does not end the rollback. A stale successor may have exited long ago. */
  private void stopUnusedSuccessor(NodeProgress node) throws IOException {
    Optional<String> failure = stopNode(node.successorId());
    if (failure.isPresent()
        && node.phase() == Phase.STALE_SUCCESSOR
        && client.getFleet().findNode(node.successorId()).isEmpty()) {
      progressHandler.accept(node.successorId() + ": not in the fleet, and " + failure.get());
    } else {
      failure.ifPresent(failures::add);
    }
  }

  private void revertChangedNodes(
      String version, RollbackPlan plan, RolloutRecord stopped, FleetView latestFleet)
      throws IOException {
    RolloutSettings rollbackSettings = settings.withTarget(version, plan.changedIds());
    FleetView fleet = fetchFleet(stopped, latestFleet);
    RolloutRecord record = RecordPlanner.createRollbackRecord(rollbackSettings, fleet, stopped);
    var rollout = new Rollout(rollbackSettings, record, fleet, client, keeper, progressHandler);
    String stopReason = rollout.run().stopReason();
    if (stopReason != null) {
      failures.add(stopReason);
      return;
    }
    for (NodeProgress failedStop : plan.failedStops()) {
      String replacementId =
          record.nodes().stream()
              .filter(node -> node.nodeId().equals(failedStop.successorId()))
              .findFirst()
              .orElseThrow()
              .successorId();
      if (!replacementId.equals(failedStop.nodeId())
          && RollbackPlan.isStaying(failedStop.nodeId(), rollout.getLatestFleet())) {
        removeExtraNode(failedStop.nodeId(), replacementId);
      }
    }
  }

  /**
   * A failed stop may still take effect, so the rollback has started {@code replacementId} beside
   * {@code nodeId}. If that node cannot be stopped and is still ready, it stays instead.
   */
  private void removeExtraNode(String nodeId, String replacementId) throws IOException {
    progressHandler.accept(nodeId + ": stopping again");
    Optional<String> failure = stopNode(nodeId);
    if (failure.isPresent() && client.getFleet().isReady(nodeId)) {
      progressHandler.accept(
          "%s: stopping, since %s stays: %s".formatted(replacementId, nodeId, failure.get()));
      failure = stopNode(replacementId);
    }
    failure
        .map(reason -> "%s remains as an extra node: %s".formatted(nodeId, reason))
        .ifPresent(failures::add);
  }

  /**
   * If no node answers, returns {@code latestFleet} without the nodes whose restart has failed, so
   * that those are started first. A surge needs a view, or it would start nodes and stop none.
   */
  private FleetView fetchFleet(RolloutRecord stopped, FleetView latestFleet) {
    try {
      return client.getFleet();
    } catch (CommandException failure) {
      if (settings.isSurge()) {
        throw failure;
      }
      List<String> failedIds =
          stopped.listNodes(Phase.REPLACING).stream().map(NodeProgress::nodeId).toList();
      return new FleetView(
          latestFleet.servedBy(),
          latestFleet.nodes().stream().filter(node -> !failedIds.contains(node.nodeId())).toList());
    }
  }

  /** Returns the reason if the stop has failed. */
  private Optional<String> stopNode(String nodeId) throws IOException {
    FleetView fleet = client.getFleet();
    keeper.checkOwnership();
    if (keeper.isSuperseded()) {
      throw new CommandException(RecordKeeper.SUPERSEDED_REASON);
    }
    var action = new RolloutAction(RolloutAction.Kind.STOP, nodeId, nodeId, settings, fleet);
    Outcome outcome;
    do {
      Uninterruptibles.sleepUninterruptibly(Rollout.POLL_INTERVAL);
      try {
        outcome = action.pollOutcome(client.getFleet(), null);
      } catch (CommandException failure) {
        // The stopped node may be the one through which the fleet is read.
        outcome = action.pollOutcome(fleet, ErrorReporter.describeFailure(failure));
      }
    } while (outcome instanceof Outcome.InProgress);
    return outcome instanceof Outcome.Failed(String reason)
        ? Optional.of(reason)
        : Optional.empty();
  }
}
