package io.cellfleet.cli.rollout;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import io.cellfleet.cli.CommandException;
import io.cellfleet.cli.ErrorReporter;
import io.cellfleet.cli.operator.FleetReader;
import io.cellfleet.cli.operator.FleetView;
import io.cellfleet.cli.operator.PortProbe;
import io.cellfleet.cli.rollout.NodeReplacement.Phase;
import io.cellfleet.cli.rollout.RolloutAction.Outcome;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the nodes that do not run the target version. Its only persistent state is the fleet,
 * and each {@link StartMarker}.
 *
 * <p>Invariants: at most {@code maxUnavailable} nodes are unavailable, which the gate cannot ensure
 * because it does not count stopped nodes; at most {@code surgeCount} successors run beside a node
 * that has not drained; a ready node is drained only through an open gate; the first node is
 * replaced alone, as the canary; no command starts after a failure, or while an upgraded node is
 * not ready; and it succeeds only if every selected node runs the target version. Confined to the
 * calling thread.
 */
final class Rollout {
  static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  /** One lost call makes a ready node unreachable in a view, which can be about 2 s old. */
  private static final Duration UNREACHABLE_CONFIRMATION_DELAY = Duration.ofSeconds(5);

  private static final Duration STOPPED_NODE_PROBE_TIMEOUT = Duration.ofSeconds(2);

  /**
   * The flags of {@link RolloutCommand}.
   *
   * @param failedNodeIds the nodes whose restart may be in progress although its command has
   *     failed, and which are therefore restarted whatever version they report
   */
  record Settings(
      String version,
      List<String> nodeIds,
      List<String> command,
      int maxUnavailable,
      Duration readyTimeout,
      Duration gateTimeout,
      Duration observationPeriod,
      int surgeCount,
      boolean allowRegressions,
      boolean allowDowntime,
      List<String> failedNodeIds,
      boolean isRollback) {
    Settings forRollback(
        String previousVersion, List<String> changedNodeIds, List<String> failedNodeIds) {
      return new Settings(
          previousVersion,
          changedNodeIds,
          command,
          maxUnavailable,
          readyTimeout,
          gateTimeout,
          observationPeriod,
          surgeCount,
          /* allowRegressions= */ true,
          allowDowntime,
          failedNodeIds,
          /* isRollback= */ true);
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
  private final PortProbe probe;
  private final List<NodeReplacement> replacements = new ArrayList<>();
  private final List<String> skipped = new ArrayList<>();
  private final Map<String, UpgradedNodeMonitor> skippedMonitors = new LinkedHashMap<>();
  private final List<String> outdated = new ArrayList<>();
  private final List<String> stopReasons = new ArrayList<>();
  private final Set<String> previouslyReadyIds = new HashSet<>();
  private final FleetView initialFleet;
  private FleetView fleet;
  private boolean canaryPassed;

  /** Why {@link #fleet} is outdated, or null if it is current. */
  private @Nullable String fleetError;

  Rollout(
      Settings settings,
      FleetReader client,
      FleetView initialFleet,
      Consumer<String> progressHandler) {
    this.settings = settings;
    this.client = client;
    this.progressHandler = progressHandler;
    this.initialFleet = initialFleet;
    this.fleet = initialFleet;
    this.gate = new GatePoller(settings, client, this::printProgress);
    this.probe = client.createPortProbe();
  }

  Result run() {
    planReplacements();
    monitorSkippedNodes();
    while (hasRunningCommand()
        || (stopReasons.isEmpty()
            && !listReplacements(Phase.NEEDS_SUCCESSOR, Phase.AWAITING_DRAIN).isEmpty())) {
      if (stopReasons.isEmpty() && areUpgradedNodesReady()) {
        startCommands();
      }
      pollFleet();
    }
    waitUntilFleetIsUpgraded();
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

  /**
   * Returns a current view. If no node answers, it returns the latest view without the nodes whose
   * restart has failed, so that a rollback starts those first.
   */
  FleetView fetchFleetForRollback() {
    try {
      return client.getFleet();
    } catch (CommandException _) {
      List<String> failedIds = listFailedNodes();
      return new FleetView(
          fleet.servedBy(),
          fleet.nodes().stream().filter(node -> !failedIds.contains(node.nodeId())).toList());
    }
  }

  /** Returns the selected nodes that run the target version, or may do so after their command. */
  List<String> listChangedNodes() {
    List<String> unusedIds = listUnusedSuccessors();
    return Stream.concat(
            skipped.stream(),
            replacements.stream()
                .filter(replacement -> replacement.hasReplacedNode(fleet))
                .map(replacement -> replacement.successorId))
        .filter(nodeId -> !unusedIds.contains(nodeId))
        .distinct()
        .toList();
  }

  /** Returns the nodes whose restart has failed. A surge restarts none. */
  List<String> listFailedNodes() {
    return listReplacements(Phase.FAILED).stream()
        .filter(_ -> settings.surgeCount() == 0)
        .map(replacement -> replacement.nodeId)
        .toList();
  }

  /** Returns the successors that have replaced no node, including those that have not joined. */
  List<String> listUnusedSuccessors() {
    Stream<String> ownIds =
        listReplacements(Phase.AWAITING_DRAIN, Phase.FAILED).stream()
            .filter(replacement -> settings.surgeCount() > 0 && !replacement.hasReplacedNode(fleet))
            .map(replacement -> replacement.successorId);
    Stream<String> earlierRunIds =
        listReplacements(Phase.NEEDS_SUCCESSOR).stream()
            .map(replacement -> replacement.successorId)
            .filter(nodeId -> initialFleet.findNode(nodeId).isEmpty())
            .filter(nodeId -> StartMarker.forNode(nodeId, settings.command()).hasFile());
    return Stream.concat(ownIds, earlierRunIds).distinct().toList();
  }

  /** Returns whether only an earlier run has started {@code nodeId}, and it is not in the fleet. */
  boolean isAbsentEarlierSuccessor(String nodeId) {
    return listReplacements(Phase.NEEDS_SUCCESSOR).stream()
            .anyMatch(replacement -> replacement.successorId.equals(nodeId))
        && fetchFleetForRollback().findNode(nodeId).isEmpty();
  }

  /** Returns the nodes of a surge whose {@code stop} command has failed. */
  List<String> listFailedStops() {
    return listReplacements(Phase.FAILED).stream()
        .filter(replacement -> settings.surgeCount() > 0 && replacement.hasReplacedNode(fleet))
        .map(replacement -> replacement.nodeId)
        .toList();
  }

  /**
   * Nodes that are not ready come first, since they close the gate. The node through which the
   * fleet is observed comes last, except for a ready node whose command is likely to fail again.
   */
  private void planReplacements() {
    List<String> nodeIds =
        settings.nodeIds().isEmpty()
            ? fleet.nodes().stream().map(FleetView.Node::nodeId).toList()
            : settings.nodeIds();
    nodeIds.stream()
        .map(nodeId -> SuccessorIds.findCompletedSuccessor(nodeId, settings, fleet).orElse(nodeId))
        .distinct()
        .sorted(
            Comparator.comparing(this::needsGate)
                .thenComparing(settings.failedNodeIds()::contains)
                .thenComparing(fleet.servedBy()::equals))
        .forEachOrdered(nodeId -> {
          if (canSkipNode(nodeId)) {
            skipped.add(nodeId);
          } else {
            replacements.add(new NodeReplacement(nodeId, settings, fleet));
            checkIdIsUnique(nodeId);
          }
        });
    if (settings.surgeCount() > 0) {
      SuccessorIds.listConflicts(nodeIds, settings, fleet).forEach(this::stopRollout);
    }
    printProgress(
        "%d nodes to restart; %d already run %s"
            .formatted(replacements.size(), skipped.size(), settings.version()));
  }

  /**
   * An interrupted run may have upgraded these nodes. One that is starting is left to {@link
   * #listOutdatedNodes}, and none may stop a rollback, whether automatic or manual.
   */
  private void monitorSkippedNodes() {
    if (settings.isRollback() || initialFleet.hasNewerVersion(settings.version())) {
      return;
    }
    skipped.stream()
        .filter(nodeId -> !isSuccessor(nodeId))
        .filter(nodeId -> fleet.findNode(nodeId).filter(FleetView.Node::isStarting).isEmpty())
        .flatMap(nodeId -> initialFleet.findNode(nodeId).stream())
        .filter(node -> !node.isLeaving())
        .forEach(node ->
            skippedMonitors.computeIfAbsent(
                node.nodeId(), _ -> new UpgradedNodeMonitor(node, settings)));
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
   * be leaving or starting, so it has until the ready timeout.
   */
  private void waitUntilFleetIsUpgraded() {
    Stopwatch waitTime = Stopwatch.createStarted();
    while (stopReasons.isEmpty()
        && !(listOutdatedNodes().isEmpty() && verifyUpgradedNodes() && areUpgradedNodesReady())) {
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
      pollFleet();
    }
    if (stopReasons.isEmpty()) {
      skipped.forEach(this::checkIdIsUnique);
      if (hasCurrentView()) {
        listMonitors().forEach(monitor -> monitor.checkLatestView().ifPresent(this::stopRollout));
      }
    }
  }

  /** A surge may have stopped every node through which the fleet is read. */
  private boolean verifyUpgradedNodes() {
    return hasCurrentView()
        || listMonitors().stream().allMatch(monitor -> monitor.verifyPort(probe));
  }

  /** Returns whether the latest poll got a view from a node that knows the whole fleet. */
  private boolean hasCurrentView() {
    return fleetError == null && (fleet.isServedByReadyNode() || fleet.isServedByLeavingNode());
  }

  private List<UpgradedNodeMonitor> listMonitors() {
    return Stream.concat(
            replacements.stream().flatMap(replacement -> replacement.findMonitor().stream()),
            skippedMonitors.values().stream())
        .toList();
  }

  /** Returns the selected nodes that run another version, or are still starting. */
  private List<FleetView.Node> listOutdatedNodes() {
    return fleet.nodes().stream()
        .filter(node -> isSelected(node.nodeId()))
        .filter(node ->
            !node.appVersion().equals(settings.version())
                || (fleetError == null && node.isStarting()))
        .filter(node ->
            fleetError == null
                || !listReplacedNodes().contains(node.nodeId())
                || hasIgnoredStop(node))
        .toList();
  }

  /** The failure of a poll does not prove that the node which served the last view has exited. */
  private boolean hasIgnoredStop(FleetView.Node node) {
    return node.isReady()
        && probe.checkReadiness(node.cellUrl(), STOPPED_NODE_PROBE_TIMEOUT).isEmpty();
  }

  boolean isSelected(String nodeId) {
    return settings.nodeIds().isEmpty()
        || settings.nodeIds().contains(nodeId)
        || skipped.contains(nodeId)
        || isSuccessor(nodeId);
  }

  private boolean isSuccessor(String nodeId) {
    return replacements.stream().anyMatch(replacement -> replacement.successorId.equals(nodeId));
  }

  /** A node that is leaving may be in an earlier rollout's restart, and return with its version. */
  private boolean canSkipNode(String nodeId) {
    return !settings.failedNodeIds().contains(nodeId)
        && fleet
            .findNode(nodeId)
            .filter(node -> node.appVersion().equals(settings.version()))
            .filter(node -> settings.surgeCount() > 0 || !node.isLeaving())
            .isPresent();
  }

  /**
   * Restarting a node that is not ready takes nothing from the fleet, and the node itself may close
   * the gate. One that was ready in an earlier view may only be rejoining, and if the node that
   * answers is not ready either, the store may be unavailable to all.
   */
  private boolean needsGate(String nodeId) {
    return previouslyReadyIds.contains(nodeId)
        || Stream.of(initialFleet, fleet)
            .anyMatch(view ->
                view.isServedByReadyNode() ? view.isReady(nodeId) : view.isInService(nodeId));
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

  private void pollFleet() {
    Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    try {
      fleet = client.getFleet();
      fleetError = null;
      fleet.nodes().stream()
          .filter(FleetView.Node::isReady)
          .forEach(node -> previouslyReadyIds.add(node.nodeId()));
    } catch (CommandException failure) {
      fleetError = failure.getMessage();
    }
    replacements.forEach(this::advanceReplacement);
    monitorSkippedNodes();
    listMonitors().forEach(this::checkUpgradedNode);
  }

  private void checkUpgradedNode(UpgradedNodeMonitor monitor) {
    if (stopReasons.isEmpty()) {
      if (hasCurrentView()) {
        monitor.observeFleet(fleet).ifPresent(this::stopRollout);
        checkIdIsUnique(monitor.getNodeId());
      }
      if (fleetError != null || !fleet.isServedByReadyNode()) {
        monitor.observePort(probe);
      }
      monitor.checkTimeouts().ifPresent(this::stopRollout);
    }
  }

  private boolean areUpgradedNodesReady() {
    return listMonitors().stream().allMatch(UpgradedNodeMonitor::isReady);
  }

  /**
   * The gate has the last condition too, but not in the first release, and it counts a node as
   * ready until the signal of its command arrives.
   */
  private boolean pollDrainPermission(String nodeId) {
    // Without the node that serves the view, a surge may be unable to verify the other stops.
    if (settings.surgeCount() > 0
        && fleet.servedBy().equals(nodeId)
        && !listReplacements(Phase.REPLACING).isEmpty()) {
      return false;
    }
    if (!needsGate(nodeId)) {
      return initialFleet.findNode(nodeId).filter(node -> !node.isReachable()).isEmpty()
          || stopwatch.elapsed().compareTo(UNREACHABLE_CONFIRMATION_DELAY) >= 0;
    }
    List<String> replacingIds =
        listReplacements(Phase.REPLACING).stream().map(replacement -> replacement.nodeId).toList();
    if (settings.allowDowntime()
        || fleet.nodes().stream()
            .filter(node -> !node.nodeId().equals(nodeId) && !replacingIds.contains(node.nodeId()))
            .anyMatch(FleetView.Node::isReady)) {
      return gate.pollGate(
          fleetError != null || !fleet.isServedByReadyNode() || fleet.isReady(nodeId));
    }
    gate.waitForReason(
        "No node other than %s is ready. List stopped nodes in --node-ids, or add --allow-downtime"
            .formatted(nodeId));
    return false;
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
        if (next.getPhase() == Phase.AWAITING_DRAIN && pollDrainPermission(next.nodeId)) {
          next.startDrain(fleet);
          printProgress(next.nodeId + (settings.surgeCount() > 0 ? ": stopping" : ": restarting"));
          return;
        }
      }
      if (!needingSuccessor.isEmpty()
          && (canaryPassed
              || listReplacedNodes().isEmpty()
              || gate.pollGate(/* stopsReadyNode= */ false))) {
        canaryPassed = !listReplacedNodes().isEmpty();
        for (NodeReplacement replacement : needingSuccessor) {
          replacement.startSuccessor(fleet);
          printProgress(
              replacement.successorId
                  + (replacement.isStoppingEarlierSuccessor()
                      ? ": stopping, since an earlier run may have started it"
                      : ": starting"));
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
