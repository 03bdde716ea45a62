package io.cellfleet.cli.rollout;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import io.cellfleet.cli.CommandException;
import io.cellfleet.cli.ErrorReporter;
import io.cellfleet.cli.operator.FleetReader;
import io.cellfleet.cli.operator.FleetView;
import io.cellfleet.cli.rollout.ActionPlanner.Action;
import io.cellfleet.cli.rollout.ActionPlanner.GateCheck;
import io.cellfleet.cli.rollout.RolloutAction.Kind;
import io.cellfleet.cli.rollout.RolloutAction.Outcome;
import io.cellfleet.cli.rollout.RolloutRecord.NodeProgress;
import io.cellfleet.cli.rollout.RolloutRecord.Phase;
import io.cellfleet.cli.rollout.RolloutRecord.State;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the commands that {@link ActionPlanner} chooses, and writes their outcomes to the record.
 *
 * <p>Invariants: the record is saved before each command; no command starts after a failure, or
 * while an upgraded node is not ready; and the run succeeds only if every selected node runs the
 * target version. Confined to the calling thread.
 */
final class Rollout {
  static final Duration POLL_INTERVAL = Duration.ofMillis(250);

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

  private final RolloutSettings settings;
  private final FleetReader client;
  private final RecordKeeper keeper;
  private final Consumer<String> progressHandler;
  private final Stopwatch stopwatch = Stopwatch.createStarted();
  private final GatePoller gate;
  private final UpgradeVerifier verifier;

  /** By the id of the node that is being replaced. */
  private final Map<String, RolloutAction> runningCommands = new LinkedHashMap<>();

  private final Set<String> gatedIds = new HashSet<>();
  private final List<String> stopReasons = new ArrayList<>();
  private RolloutRecord record;
  private FleetView fleet;

  /** Why {@link #fleet} is outdated, or null if it is current. */
  private @Nullable String fleetError;

  Rollout(
      RolloutSettings settings,
      RolloutRecord record,
      FleetView initialFleet,
      FleetReader client,
      RecordKeeper keeper,
      Consumer<String> progressHandler) {
    this.settings = settings;
    this.record = record;
    this.fleet = initialFleet;
    this.client = client;
    this.keeper = keeper;
    this.progressHandler = progressHandler;
    // The gate orders versions by their start dates, so it could take a rollback for a deploy.
    gate =
        new GatePoller(
            settings,
            settings.allowRegressions() || record.rollback(),
            client,
            this::printProgress);
    verifier =
        new UpgradeVerifier(
            settings, record, initialFleet, client.createPortProbe(), this::stopRollout);
    record.nodes().stream()
        .map(NodeProgress::nodeId)
        .filter(nodeId -> ActionPlanner.needsGate(nodeId, initialFleet))
        .forEach(gatedIds::add);
  }

  Result run() {
    record.listReplacements().forEach(node -> verifier.checkIdIsUnique(node.nodeId()));
    RecordPlanner.listConflicts(record, fleet).forEach(this::stopRollout);
    printProgress(
        "%d nodes to restart; %d already run %s"
            .formatted(
                record.listReplacements().size(), listSkippedIds().size(), settings.version()));
    while (!runningCommands.isEmpty()
        || (stopReasons.isEmpty() && !listUnfinishedIds().isEmpty())) {
      if (stopReasons.isEmpty() && verifier.areUpgradedNodesReady()) {
        runNextAction();
      }
      saveRecord();
      pollFleet();
    }
    while (stopReasons.isEmpty() && !verifier.verifyEnd(record)) {
      pollFleet();
    }

    String stopReason = stopReasons.isEmpty() ? null : String.join("; ", stopReasons);
    record =
        record.withState(
            stopReason != null ? State.STOPPED : hasOtherVersion() ? State.PARTIAL : State.COMPLETE,
            stopReason);
    keeper.saveRecord(record);
    List<String> outdatedIds = verifier.getOutdatedIds();
    return new Result(
        settings.version(),
        record.listNodes(Phase.DONE).stream().map(NodeProgress::nodeId).toList(),
        listSkippedIds().stream().filter(nodeId -> !outdatedIds.contains(nodeId)).toList(),
        Stream.concat(outdatedIds.stream(), listUnfinishedIds().stream()).toList(),
        stopwatch.elapsed().toMillis(),
        stopReason);
  }

  RolloutRecord getRecord() {
    return record;
  }

  FleetView getLatestFleet() {
    return fleet;
  }

  private List<String> listSkippedIds() {
    return record.listNodes(Phase.SKIPPED).stream()
        .map(NodeProgress::successorId)
        .distinct()
        .toList();
  }

  private List<String> listUnfinishedIds() {
    return record.listReplacements().stream()
        .filter(node -> node.phase() != Phase.DONE)
        .map(NodeProgress::nodeId)
        .toList();
  }

  /** The last view can still show a node that a surge has stopped. */
  private boolean hasOtherVersion() {
    return fleet.nodes().stream()
        .filter(node ->
            record.nodes().stream().noneMatch(selected -> selected.nodeId().equals(node.nodeId())))
        .anyMatch(node -> !node.appVersion().equals(settings.version()));
  }

  private void runNextAction() {
    var observation =
        new ActionPlanner.Observation(
            fleet, fleetError == null, gatedIds, runningCommands.keySet(), stopwatch.elapsed());
    try {
      for (Action action : ActionPlanner.planActions(record, settings, observation)) {
        switch (action) {
          case Action.AwaitReadyPeer(String nodeId) ->
              gate.waitForReason(
                  "No node other than %s is ready. List stopped nodes in --node-ids, or add --allow-downtime"
                      .formatted(nodeId));
          case Action.ReplaceNode(NodeProgress node, GateCheck check) -> {
            if (gate.pollGate(check)) {
              replaceNode(node);
              return;
            }
          }
          case Action.StartSuccessors(List<NodeProgress> nodes, GateCheck check) -> {
            if (gate.pollGate(check)) {
              startSuccessors(nodes);
              return;
            }
          }
        }
      }
    } catch (IOException failure) {
      stopRollout("cannot start the command: " + ErrorReporter.describeFailure(failure));
    } catch (CommandException failure) {
      stopRollout(ErrorReporter.describeFailure(failure));
    }
  }

  private void replaceNode(NodeProgress node) throws IOException {
    String nodeId = node.nodeId();
    if (node.hasSuccessor() && !fleet.isInService(node.successorId())) {
      throw new CommandException(
          "%s left the fleet before it replaced %s".formatted(node.successorId(), nodeId));
    }
    if (node.phase() == Phase.AWAITING_RETRY && fleet.findNode(nodeId).isEmpty()) {
      printProgress(
          nodeId + ": absent since an earlier restart; if you have removed it, use --node-ids");
    }
    record = record.withPhase(nodeId, Phase.REPLACING);
    saveRecord();
    startCommand(
        node,
        node.hasSuccessor() ? Kind.STOP : Kind.RESTART,
        nodeId,
        nodeId,
        node.hasSuccessor() ? "stopping" : "restarting");
  }

  private void startSuccessors(List<NodeProgress> nodes) throws IOException {
    for (NodeProgress node : nodes) {
      if (node.phase() == Phase.NEEDS_SUCCESSOR) {
        record = record.withPhase(node.nodeId(), Phase.STARTING_SUCCESSOR);
      }
    }
    if (nodes.stream().allMatch(node -> node.phase() == Phase.STALE_SUCCESSOR)) {
      keeper.checkOwnership();
    }
    saveRecord();
    for (NodeProgress node : nodes) {
      String successorId = node.successorId();
      if (node.phase() == Phase.STALE_SUCCESSOR) {
        startCommand(
            node,
            Kind.STOP,
            successorId,
            successorId,
            "stopping, since an earlier run may have started it");
      } else {
        startCommand(node, Kind.START, successorId, node.nodeId(), "starting");
      }
    }
  }

  /** {@code node} has the phase from before the command, to which it returns if none starts. */
  private void startCommand(
      NodeProgress node, Kind kind, String targetId, String replacedId, String description)
      throws IOException {
    if (keeper.isSuperseded()) {
      return;
    }
    try {
      runningCommands.put(
          node.nodeId(), new RolloutAction(kind, targetId, replacedId, settings, fleet));
    } catch (IOException failure) {
      record = record.withPhase(node.nodeId(), node.phase());
      throw failure;
    }
    printProgress(targetId + ": " + description);
  }

  private void saveRecord() {
    keeper.saveRecord(record);
    if (keeper.isSuperseded() && !stopReasons.contains(RecordKeeper.SUPERSEDED_REASON)) {
      stopRollout(RecordKeeper.SUPERSEDED_REASON);
    }
  }

  private void pollFleet() {
    Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    try {
      fleet = client.getFleet();
      fleetError = null;
      fleet.nodes().stream()
          .filter(FleetView.Node::isReady)
          .forEach(node -> gatedIds.add(node.nodeId()));
    } catch (CommandException failure) {
      fleetError = failure.getMessage();
    }
    verifier.updateView(fleet, fleetError == null);
    record.nodes().forEach(this::pollCommand);
    if (stopReasons.isEmpty()) {
      verifier.checkUpgradedNodes();
    }
  }

  private void pollCommand(NodeProgress node) {
    RolloutAction command = runningCommands.get(node.nodeId());
    if (command != null
        && node.phase() == Phase.STALE_SUCCESSOR
        && command.hasExited()
        && isSuccessorReady(node)) {
      // The stop has not found the process, which was still starting. It is the successor.
      runningCommands.remove(node.nodeId());
      completeCommand(node, command.getElapsedTime());
      return;
    }
    Outcome outcome =
        command == null ? new Outcome.InProgress() : command.pollOutcome(fleet, fleetError);
    if (outcome instanceof Outcome.InProgress) {
      return;
    }
    runningCommands.remove(node.nodeId());
    // The stop of a stale successor may fail because that process has already exited.
    if (node.phase() == Phase.STALE_SUCCESSOR
        && (outcome instanceof Outcome.Succeeded || fleet.findNode(node.successorId()).isEmpty())) {
      record = record.withPhase(node.nodeId(), Phase.NEEDS_SUCCESSOR);
    } else if (outcome instanceof Outcome.Succeeded(Duration duration)) {
      completeCommand(node, duration);
    } else if (record.rollback() && isAbsentAfterStop(node)) {
      // The reverted surge may never have started this node.
      completeCommand(node, requireNonNull(command).getElapsedTime());
    } else if (outcome instanceof Outcome.Failed(String reason)) {
      stopRollout(reason);
    }
  }

  private boolean isAbsentAfterStop(NodeProgress node) {
    return node.phase() == Phase.REPLACING
        && node.hasSuccessor()
        && fleetError == null
        && fleet.findNode(node.nodeId()).isEmpty();
  }

  private boolean isSuccessorReady(NodeProgress node) {
    return fleetError == null
        && fleet
            .findNode(node.successorId())
            .filter(found -> found.isReady() && found.appVersion().equals(settings.version()))
            .isPresent();
  }

  private void completeCommand(NodeProgress node, Duration duration) {
    boolean isReplaced = node.phase() == Phase.REPLACING;
    record = record.withPhase(node.nodeId(), isReplaced ? Phase.DONE : Phase.AWAITING_DRAIN);
    boolean isStopped = isReplaced && node.hasSuccessor();
    if (!isStopped) {
      verifier.monitorNode(fleet.findNode(node.successorId()).orElseThrow());
    }
    printProgress(
        "%s after %d ms (%d of %d)"
            .formatted(
                isStopped
                    ? node.nodeId() + ": stopped"
                    : node.successorId() + ": ready with " + settings.version(),
                duration.toMillis(),
                record.listNodes(Phase.DONE).size(),
                record.listReplacements().size()));
  }

  private void stopRollout(String reason) {
    stopReasons.add(reason);
    if (!runningCommands.isEmpty()) {
      printProgress("stopping after the commands in progress: " + reason);
    }
  }

  private void printProgress(String message) {
    Duration elapsed = stopwatch.elapsed();
    progressHandler.accept(
        "[%02d:%02d] %s".formatted(elapsed.toMinutes(), elapsed.toSecondsPart(), message));
  }
}
