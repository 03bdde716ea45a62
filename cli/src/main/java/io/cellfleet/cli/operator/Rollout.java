package io.cellfleet.cli.operator;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import io.cellfleet.cli.CommandException;
import io.cellfleet.cli.ErrorReporter;
import io.cellfleet.cli.operator.NodeReplacement.Phase;
import io.cellfleet.cli.operator.RolloutAction.Outcome;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the nodes that do not run the target version. The fleet is its only persistent state.
 *
 * <p>Invariants: at most {@code maxUnavailable} nodes are unavailable, which the gate cannot ensure
 * because it does not count stopped nodes; at most {@code surgeCount} successors run beside a node
 * that has not drained; a running node is drained only through an open gate; the first node is
 * replaced alone, as the canary; no command starts after a failure; and it succeeds only if every
 * selected node runs the target version. Confined to the calling thread.
 */
final class Rollout {
  static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  /** The flags of {@link RolloutCommand}. */
  record Settings(
      String version,
      List<String> nodeIds,
      List<String> command,
      int maxUnavailable,
      Duration readyTimeout,
      Duration gateTimeout,
      Duration observationPeriod,
      int surgeCount,
      boolean allowRegressions) {
    Settings forRollback(String previousVersion, List<String> changedNodeIds) {
      return new Settings(
          previousVersion,
          changedNodeIds,
          command,
          maxUnavailable,
          readyTimeout,
          gateTimeout,
          observationPeriod,
          surgeCount,
          /* allowRegressions= */ true);
    }
  }

  /** The output of {@code --json}. {@code stopReason} is null if the rollout is complete. */
  record Result(
      String version,
      List<String> restarted,
      List<String> skipped,
      List<String> remaining,
      long durationMs,
      @Nullable String stopReason) {
    Result appendToStopReason(String sentence) {
      return new Result(
          version, restarted, skipped, remaining, durationMs, stopReason + ". " + sentence);
    }
  }

  private final Settings settings;
  private final FleetReader client;
  private final Consumer<String> progressHandler;
  private final Stopwatch stopwatch = Stopwatch.createStarted();
  private final GatePoller gate;
  private final List<NodeReplacement> replacements = new ArrayList<>();
  private final List<String> skipped = new ArrayList<>();
  private final List<String> outdated = new ArrayList<>();
  private final List<String> stopReasons = new ArrayList<>();
  private final FleetView initialFleet;
  private FleetView fleet;
  private boolean canaryPassed;

  /** Why {@link #fleet} is outdated, or null if it is current. */
  private @Nullable String fleetError;

  Rollout(Settings settings, FleetReader client, Consumer<String> progressHandler) {
    this.settings = settings;
    this.client = client;
    this.progressHandler = progressHandler;
    this.initialFleet = client.getFleet();
    this.fleet = initialFleet;
    this.gate =
        new GatePoller(
            settings,
            client,
            /* allowDowntime= */ initialFleet.nodes().size() == 1,
            this::printProgress);
  }

  Result run() {
    planReplacements();
    while (hasRunningCommand()
        || (stopReasons.isEmpty()
            && !listReplacements(Phase.NEEDS_SUCCESSOR, Phase.AWAITING_DRAIN).isEmpty())) {
      if (stopReasons.isEmpty()) {
        startCommands();
      }
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
      refreshFleet();
      replacements.forEach(this::advanceReplacement);
    }
    waitUntilNoNodeIsOutdated();
    Stream<String> unfinished =
        replacements.stream()
            .filter(replacement -> replacement.getPhase() != Phase.DONE)
            .map(replacement -> replacement.nodeId);
    return new Result(
        settings.version(),
        listReplacedNodes(),
        skipped,
        Stream.concat(outdated.stream(), unfinished).toList(),
        stopwatch.elapsed().toMillis(),
        stopReasons.isEmpty() ? null : String.join("; ", stopReasons));
  }

  FleetView getInitialFleet() {
    return initialFleet;
  }

  /** Returns the selected nodes that run the target version, or whose restart has failed. */
  List<String> listChangedNodes() {
    List<NodeReplacement> changed =
        settings.surgeCount() == 0
            ? listReplacements(Phase.DONE, Phase.FAILED)
            : listReplacements(Phase.DONE);
    return Stream.concat(
            skipped.stream(), changed.stream().map(replacement -> replacement.successorId))
        .distinct()
        .toList();
  }

  /** Returns the replacements whose successor runs beside a node that is still in service. */
  List<NodeReplacement> listUnusedSuccessors() {
    return replacements.stream()
        .filter(replacement -> settings.surgeCount() > 0 && fleet.isInService(replacement.nodeId))
        .filter(replacement -> fleet.findNode(replacement.successorId).isPresent())
        .toList();
  }

  /** Stopped nodes come first, and the node through which the fleet is observed comes last. */
  private void planReplacements() {
    List<String> nodeIds =
        settings.nodeIds().isEmpty()
            ? fleet.nodes().stream().map(FleetView.Node::nodeId).toList()
            : settings.nodeIds();
    nodeIds.stream()
        .distinct()
        .sorted(Comparator.comparing(this::isInService).thenComparing(fleet.servedBy()::equals))
        .forEachOrdered(nodeId -> {
          if (runsTargetVersion(nodeId)) {
            skipped.add(nodeId);
          } else {
            replacements.add(new NodeReplacement(nodeId, settings, fleet));
            checkIdIsUnique(nodeId);
          }
        });
    printProgress(
        "%d nodes to restart; %d already run %s"
            .formatted(replacements.size(), skipped.size(), settings.version()));
  }

  /** The restart command gets only the id, so it cannot tell two such nodes apart. */
  private void checkIdIsUnique(String nodeId) {
    long readyCount =
        fleet.nodes().stream()
            .filter(node -> node.isReady() && node.nodeId().equals(nodeId))
            .count();
    if (readyCount > 1) {
      stopRollout(
          "%d ready nodes have the id %s; give each its own --node-id"
              .formatted(readyCount, nodeId));
    }
  }

  /**
   * The plan covers one incarnation per id, and none that joined later. One that is not ready may
   * be leaving, so it has until the ready timeout.
   */
  private void waitUntilNoNodeIsOutdated() {
    Stopwatch waitTime = Stopwatch.createStarted();
    while (stopReasons.isEmpty() && !listOutdatedNodes().isEmpty()) {
      boolean timedOut = waitTime.elapsed().compareTo(settings.readyTimeout()) >= 0;
      for (FleetView.Node node : listOutdatedNodes()) {
        if (node.isReady() || timedOut) {
          outdated.add(node.nodeId());
          skipped.remove(node.nodeId());
          stopRollout(
              "%s (incarnation %s) is still %s with version '%s'"
                  .formatted(node.nodeId(), node.incarnation(), node.state(), node.appVersion()));
          checkIdIsUnique(node.nodeId());
        }
      }
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
      refreshFleet();
    }
  }

  private List<FleetView.Node> listOutdatedNodes() {
    return fleet.nodes().stream()
        .filter(node -> settings.nodeIds().isEmpty() || settings.nodeIds().contains(node.nodeId()))
        .filter(node -> !node.appVersion().equals(settings.version()))
        .filter(node -> fleetError == null || !listReplacedNodes().contains(node.nodeId()))
        .toList();
  }

  private boolean runsTargetVersion(String nodeId) {
    return fleet
        .findNode(nodeId)
        .filter(node -> node.appVersion().equals(settings.version()))
        .isPresent();
  }

  /**
   * Restarting a node that is stopped or drained takes nothing from the fleet. One that was in
   * service at the start may only be rejoining.
   */
  private boolean isInService(String nodeId) {
    return initialFleet.isInService(nodeId) || fleet.isInService(nodeId);
  }

  private List<NodeReplacement> listReplacements(Phase... phases) {
    return replacements.stream()
        .filter(replacement -> Set.of(phases).contains(replacement.getPhase()))
        .toList();
  }

  private List<String> listReplacedNodes() {
    return listReplacements(Phase.DONE).stream().map(replacement -> replacement.nodeId).toList();
  }

  private boolean hasRunningCommand() {
    return !listReplacements(Phase.STARTING_SUCCESSOR, Phase.REPLACING).isEmpty();
  }

  private void refreshFleet() {
    try {
      fleet = client.getFleet();
      fleetError = null;
    } catch (CommandException failure) {
      fleetError = failure.getMessage();
    }
  }

  private void startCommands() {
    List<NodeReplacement> eligible =
        listReplacements(Phase.DONE).isEmpty() ? replacements.subList(0, 1) : replacements;
    List<NodeReplacement> waiting =
        listReplacements(Phase.NEEDS_SUCCESSOR, Phase.STARTING_SUCCESSOR, Phase.AWAITING_DRAIN)
            .stream()
            .filter(eligible::contains)
            .toList();
    long unavailableCount =
        replacements.stream().filter(replacement -> replacement.isUnavailable(fleet)).count();
    List<NodeReplacement> needingSuccessor =
        waiting.stream()
            .limit(Math.max(0, settings.surgeCount() - unavailableCount))
            .filter(replacement -> replacement.getPhase() == Phase.NEEDS_SUCCESSOR)
            .toList();
    try {
      if (!waiting.isEmpty() && unavailableCount < settings.maxUnavailable()) {
        NodeReplacement next = waiting.getFirst();
        if (next.getPhase() == Phase.AWAITING_DRAIN
            && (!isInService(next.nodeId) || gate.pollGate())) {
          next.startDrain(fleet);
          printProgress(next.nodeId + (settings.surgeCount() > 0 ? ": stopping" : ": restarting"));
          return;
        }
      }
      if (!needingSuccessor.isEmpty()
          && (canaryPassed || listReplacedNodes().isEmpty() || gate.pollGate())) {
        canaryPassed = !listReplacedNodes().isEmpty();
        for (NodeReplacement replacement : needingSuccessor) {
          replacement.startSuccessor(fleet);
          printProgress(replacement.successorId + ": starting");
        }
      }
    } catch (IOException failure) {
      stopRollout("cannot start the command: " + ErrorReporter.describeFailure(failure));
    } catch (CommandException failure) {
      stopRollout(ErrorReporter.describeFailure(failure));
    }
  }

  private void advanceReplacement(NodeReplacement replacement) {
    switch (replacement.pollOutcome(fleet, fleetError)) {
      case Outcome.InProgress _ -> {}
      case Outcome.Failed(String reason) -> stopRollout(reason);
      case Outcome.Succeeded(Duration duration) -> {
        boolean stopped = settings.surgeCount() > 0 && replacement.getPhase() == Phase.DONE;
        printProgress(
            "%s after %d ms (%d of %d)"
                .formatted(
                    stopped
                        ? replacement.nodeId + ": stopped"
                        : replacement.successorId + ": ready with " + settings.version(),
                    duration.toMillis(),
                    listReplacedNodes().size(),
                    replacements.size()));
        for (NodeReplacement done : listReplacements(Phase.DONE)) {
          if (stopReasons.isEmpty() && !runsTargetVersion(done.successorId)) {
            stopRollout(
                "%s was ready after its restart, but no longer runs %s"
                    .formatted(done.successorId, settings.version()));
          }
        }
      }
    }
  }

  private void stopRollout(String reason) {
    stopReasons.add(reason);
    if (hasRunningCommand()) {
      printProgress("stopping after the commands in progress: " + reason);
    }
  }

  private void printProgress(String message) {
    Duration elapsed = stopwatch.elapsed();
    progressHandler.accept(
        "[%02d:%02d] %s".formatted(elapsed.toMinutes(), elapsed.toSecondsPart(), message));
  }
}
