package io.cellfleet.cli.operator;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Uninterruptibles;
import io.cellfleet.cli.CommandException;
import io.cellfleet.cli.ErrorReporter;
import io.cellfleet.cli.operator.RolloutAction.Outcome;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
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
      String version = findPreviousVersion(stopped.getInitialFleet(), settings.version());
      progressHandler.accept("Rolling back to " + version);
      List<String> nodeIds = new ArrayList<>(stopped.listChangedNodes());
      for (NodeReplacement replacement : stopped.listUnusedSuccessors()) {
        stopSuccessor(replacement, settings, client);
        nodeIds.remove(replacement.successorId);
      }
      if (!nodeIds.isEmpty()) {
        String stopReason =
            new Rollout(settings.forRollback(version, nodeIds), client, progressHandler)
                .run()
                .stopReason();
        if (stopReason != null) {
          throw new CommandException(stopReason);
        }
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

  private static void stopSuccessor(
      NodeReplacement replacement, Rollout.Settings settings, FleetReader client)
      throws IOException {
    var action =
        new RolloutAction(
            RolloutAction.Kind.STOP,
            replacement.successorId,
            replacement.successorId,
            settings,
            client.getFleet());
    Outcome outcome;
    do {
      Uninterruptibles.sleepUninterruptibly(Rollout.POLL_INTERVAL);
      outcome = action.pollOutcome(client.getFleet(), null);
    } while (outcome instanceof Outcome.InProgress);
    if (outcome instanceof Outcome.Failed(String reason)) {
      throw new CommandException(reason);
    }
  }
}
