package io.cellfleet.cli.operator;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import io.cellfleet.cli.CommandException;
import io.cellfleet.cli.ErrorReporter;
import io.cellfleet.cli.operator.AdminClient.RolloutGate;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Restarts the nodes that do not run the target version. The fleet is its only persistent state.
 *
 * <p>Invariants: at most {@code maxUnavailable} restarts are in progress, which the gate cannot
 * ensure because it does not count stopped nodes; a running node is restarted only through an open
 * gate; no restart begins after a failure; and it succeeds only if every selected node runs the
 * target version. Confined to the calling thread.
 */
final class Rollout {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  /** The flags of {@link RolloutCommand}. */
  record Settings(
      String version,
      List<String> nodeIds,
      List<String> command,
      int maxUnavailable,
      Duration readyTimeout,
      Duration gateTimeout,
      Duration observationPeriod,
      double maxErrorIncreasePercent) {}

  /** The output of {@code --json}. {@code stopReason} is null if the rollout is complete. */
  record Result(
      String version,
      List<String> restarted,
      List<String> skipped,
      List<String> remaining,
      long durationMs,
      @Nullable String stopReason) {}

  private final Settings settings;
  private final FleetReader client;
  private final Consumer<String> progressHandler;
  private final Stopwatch stopwatch = Stopwatch.createStarted();
  private final Stopwatch gateStopwatch = Stopwatch.createUnstarted();
  private final Deque<String> pending = new ArrayDeque<>();
  private final List<NodeRestart> running = new ArrayList<>();
  private final List<String> restarted = new ArrayList<>();
  private final List<String> skipped = new ArrayList<>();
  private final List<String> failed = new ArrayList<>();
  private final List<String> stopReasons = new ArrayList<>();
  private final FleetView initialFleet;
  private FleetView fleet;

  /** Why {@link #fleet} is outdated, or null if it is current. */
  private @Nullable String fleetError;

  Rollout(Settings settings, FleetReader client, Consumer<String> progressHandler) {
    this.settings = settings;
    this.client = client;
    this.progressHandler = progressHandler;
    this.initialFleet = client.getFleet();
    this.fleet = initialFleet;
  }

  Result run() {
    planRestarts();
    Uninterruptibles.sleepUninterruptibly(settings.observationPeriod());
    fleet = client.getFleet();
    var errorRates =
        new ErrorRateCheck(
            settings.version(), settings.maxErrorIncreasePercent(), initialFleet, fleet);
    errorRates.findViolation(initialFleet, fleet).ifPresent(this::stopRollout);
    while (!running.isEmpty() || hasNextRestart()) {
      if (hasNextRestart() && running.size() < settings.maxUnavailable()) {
        startNextRestart();
      }
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
      refreshFleet();
      List.copyOf(running).forEach(restart -> advanceRestart(restart, errorRates));
    }
    waitUntilNoNodeIsOutdated();
    return new Result(
        settings.version(),
        restarted,
        skipped,
        Stream.concat(failed.stream(), pending.stream()).toList(),
        stopwatch.elapsed().toMillis(),
        stopReasons.isEmpty() ? null : String.join("; ", stopReasons));
  }

  /** Stopped nodes come first, and the node through which the fleet is observed comes last. */
  private void planRestarts() {
    List<String> nodeIds =
        settings.nodeIds().isEmpty()
            ? fleet.nodes().stream().map(FleetView.Node::nodeId).toList()
            : settings.nodeIds();
    nodeIds.stream()
        .distinct()
        .sorted(Comparator.comparing(this::isInService).thenComparing(fleet.servedBy()::equals))
        .forEachOrdered(nodeId -> (runsTargetVersion(nodeId) ? skipped : pending).add(nodeId));
    printProgress(
        "%d nodes to restart; %d already run %s"
            .formatted(pending.size(), skipped.size(), settings.version()));
    pending.forEach(this::checkIdIsUnique);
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
          failed.add(node.nodeId());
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
    return Stream.of(initialFleet, fleet)
        .flatMap(view -> view.findNode(nodeId).stream())
        .anyMatch(node -> !node.state().equals("drained"));
  }

  private boolean hasNextRestart() {
    return stopReasons.isEmpty() && !pending.isEmpty();
  }

  private void refreshFleet() {
    try {
      fleet = client.getFleet();
      fleetError = null;
    } catch (CommandException failure) {
      fleetError = failure.getMessage();
    }
  }

  private void startNextRestart() {
    String nodeId = pending.element();
    if (isInService(nodeId) && !pollGate(nodeId)) {
      return;
    }
    gateStopwatch.reset();
    try {
      running.add(new NodeRestart(nodeId, settings, fleet));
      pending.remove();
      printProgress(nodeId + ": restarting");
    } catch (IOException failure) {
      stopRollout("cannot start the restart command: " + ErrorReporter.describeFailure(failure));
    }
  }

  private boolean pollGate(String nodeId) {
    RolloutGate gate = client.getRolloutGate(settings.maxUnavailable());
    if (gate.open()) {
      return true;
    }
    if (!gateStopwatch.isRunning()) {
      gateStopwatch.start();
      printProgress("%s: waiting for the gate: %s".formatted(nodeId, gate.reasons().getFirst()));
    } else if (gateStopwatch.elapsed().compareTo(settings.gateTimeout()) > 0) {
      stopRollout(
          "the gate is still closed after --gate-timeout=%ds: %s"
              .formatted(settings.gateTimeout().toSeconds(), gate.reasons().getFirst()));
    }
    return false;
  }

  private void advanceRestart(NodeRestart restart, ErrorRateCheck errorRates) {
    switch (restart.pollOutcome(fleet, fleetError)) {
      case NodeRestart.Outcome.InProgress _ -> {}
      case NodeRestart.Outcome.Failed(String reason) -> {
        running.remove(restart);
        failed.add(restart.getNodeId());
        stopRollout(reason);
      }
      case NodeRestart.Outcome.Ready(Duration duration) -> {
        running.remove(restart);
        restarted.add(restart.getNodeId());
        printProgress(
            "%s: ready with %s after %d ms (%d of %d)"
                .formatted(
                    restart.getNodeId(),
                    settings.version(),
                    duration.toMillis(),
                    restarted.size(),
                    restarted.size() + running.size() + failed.size() + pending.size()));
        if (stopReasons.isEmpty()) {
          errorRates.findViolation(restart.getInitialFleet(), fleet).ifPresent(this::stopRollout);
          restarted.stream()
              .filter(nodeId -> !runsTargetVersion(nodeId))
              .forEach(nodeId ->
                  stopRollout(
                      "%s was ready after its restart, but no longer runs %s"
                          .formatted(nodeId, settings.version())));
        }
      }
    }
  }

  private void stopRollout(String reason) {
    stopReasons.add(reason);
    if (!running.isEmpty()) {
      printProgress("stopping after %d restarts in progress: %s".formatted(running.size(), reason));
    }
  }

  private void printProgress(String message) {
    Duration elapsed = stopwatch.elapsed();
    progressHandler.accept(
        "[%02d:%02d] %s".formatted(elapsed.toMinutes(), elapsed.toSecondsPart(), message));
  }
}
