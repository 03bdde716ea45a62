package io.cellfleet.cli.rollout;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Uninterruptibles;
import io.cellfleet.cli.CommandException;
import io.cellfleet.cli.ErrorReporter;
import io.cellfleet.cli.operator.FleetReader;
import io.cellfleet.cli.operator.FleetView;
import io.cellfleet.cli.rollout.RolloutAction.Outcome;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Returns the nodes that a stopped rollout has changed to the version that most nodes had. */
final class Rollback {
  private Rollback() {}

  /** Returns a sentence that describes the result. */
  static String revertRollout(
      Rollout stopped,
      Rollout.Settings settings,
      FleetReader client,
      Consumer<String> progressHandler) {
    try {
      // Reverting a manual rollback would put the rejected version on every node.
      if (stopped.getInitialFleet().hasNewerVersion(settings.version())) {
        throw new CommandException(
            "the fleet has a newer version than %s, so this run was itself a rollback and is not reverted"
                .formatted(settings.version()));
      }
      String version = findPreviousVersion(stopped.getInitialFleet(), settings.version());
      progressHandler.accept("Rolling back to " + version);
      List<String> failures = new ArrayList<>();
      for (String successorId : stopped.listUnusedSuccessors()) {
        // The command may fail for a successor that never started, which must not end the rollback.
        // An earlier run's StartMarker can outlive its process, so that failure is only printed.
        stopNode(successorId, settings, client)
            .ifPresent(reason -> {
              if (stopped.isAbsentEarlierSuccessor(successorId)) {
                progressHandler.accept(successorId + ": not in the fleet, and " + reason);
              } else {
                failures.add(reason);
              }
            });
      }
      List<String> nodeIds = stopped.listChangedNodes();
      if (!nodeIds.isEmpty()) {
        var rollback =
            new Rollout(
                settings.forRollback(version, nodeIds, stopped.listFailedNodes()),
                client,
                // A surge that no node reports on would start successors and stop nothing.
                settings.surgeCount() > 0 ? client.getFleet() : stopped.fetchFleetForRollback(),
                progressHandler);
        String stopReason = rollback.run().stopReason();
        if (stopReason != null) {
          failures.add(stopReason);
        } else {
          for (String nodeId : listExtraNodes(stopped, rollback)) {
            progressHandler.accept(nodeId + ": stopping again");
            stopNode(nodeId, settings, client)
                .map(reason -> "%s remains as an extra node: %s".formatted(nodeId, reason))
                .ifPresent(failures::add);
          }
        }
      }
      if (!failures.isEmpty()) {
        throw new CommandException(String.join("; ", failures));
      }
      return "Rolled back to " + version;
    } catch (CommandException | IOException failure) {
      return "The rollback failed: " + ErrorReporter.describeFailure(failure);
    }
  }

  private static String findPreviousVersion(FleetView fleet, String newVersion) {
    Multiset<String> versions =
        ImmutableMultiset.copyOf(fleet.nodes().stream().map(FleetView.Node::appVersion).toList());
    return versions.stream()
        .filter(version -> !version.equals(newVersion))
        .max(Comparator.comparingInt(versions::count))
        .orElseThrow(() -> new CommandException("no node ran another version than " + newVersion));
  }

  /**
   * A failed stop may still take effect, so {@code rollback} has replaced the node's successor.
   * Returns the nodes that still run beside that replacement.
   */
  private static List<String> listExtraNodes(Rollout stopped, Rollout rollback) {
    FleetView fleet = rollback.fetchFleetForRollback();
    return stopped.listFailedStops().stream()
        .filter(nodeId -> !rollback.isSelected(nodeId))
        .filter(nodeId -> fleet.findNode(nodeId).filter(node -> !node.isLeaving()).isPresent())
        .toList();
  }

  /** Returns the reason if the stop has failed. */
  private static Optional<String> stopNode(
      String nodeId, Rollout.Settings settings, FleetReader client) throws IOException {
    FleetView fleet = client.getFleet();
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
