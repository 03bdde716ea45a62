package io.cellfleet.cli.rollout;

import com.google.common.base.Stopwatch;
import io.cellfleet.cli.operator.FleetView;
import io.cellfleet.cli.operator.PortProbe;
import io.cellfleet.cli.rollout.RolloutRecord.NodeProgress;
import io.cellfleet.cli.rollout.RolloutRecord.Phase;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Checks that the nodes with a rollout's target version stay in the fleet, and that no selected
 * node has another version at its end. Not thread-safe.
 */
final class UpgradeVerifier {
  private static final Duration STOPPED_NODE_PROBE_TIMEOUT = Duration.ofSeconds(2);

  private final RolloutSettings settings;
  private final PortProbe probe;
  private final Consumer<String> failureHandler;
  private final Map<String, UpgradedNodeMonitor> monitors = new LinkedHashMap<>();

  /** Skipped nodes of the first view, which are monitored once they have finished starting. */
  private final List<FleetView.Node> skippedNodes = new ArrayList<>();

  private final Set<String> selectedIds = new HashSet<>();
  private final List<String> outdatedIds = new ArrayList<>();
  private final Stopwatch endTime = Stopwatch.createUnstarted();
  private FleetView fleet;
  private boolean isPollSuccessful = true;

  /** Passes each reason for which the rollout must stop to {@code failureHandler}. */
  UpgradeVerifier(
      RolloutSettings settings,
      RolloutRecord record,
      FleetView initialFleet,
      PortProbe probe,
      Consumer<String> failureHandler) {
    this.settings = settings;
    this.fleet = initialFleet;
    this.probe = probe;
    this.failureHandler = failureHandler;
    for (NodeProgress node : record.nodes()) {
      selectedIds.addAll(List.of(node.nodeId(), node.successorId()));
      Optional<FleetView.Node> upgraded = initialFleet.findNode(node.successorId());
      if (node.phase() == Phase.AWAITING_DRAIN && node.hasSuccessor()) {
        upgraded.ifPresent(this::monitorNode);
      } else if (node.phase() == Phase.SKIPPED && !record.rollback()) {
        // An interrupted run may have upgraded this node. Its failure must not stop a rollback.
        upgraded.filter(found -> !found.isLeaving()).ifPresent(skippedNodes::add);
      }
    }
    monitorSkippedNodes();
  }

  void updateView(FleetView latestFleet, boolean isLatestPollSuccessful) {
    fleet = latestFleet;
    isPollSuccessful = isLatestPollSuccessful;
  }

  void monitorNode(FleetView.Node node) {
    monitors.put(node.nodeId(), new UpgradedNodeMonitor(node, settings));
  }

  boolean areUpgradedNodesReady() {
    return monitors.values().stream().allMatch(UpgradedNodeMonitor::isReady);
  }

  void checkUpgradedNodes() {
    monitorSkippedNodes();
    monitors.values().stream()
        .flatMap(monitor -> findProblem(monitor).stream())
        .findFirst()
        .ifPresent(failureHandler);
  }

  /** The restart command gets only the id, so it cannot tell two such nodes apart. */
  void checkIdIsUnique(String nodeId) {
    describeSharedId(nodeId).ifPresent(failureHandler);
  }

  /**
   * Returns whether the verification at the end of the rollout has a result. The record covers one
   * incarnation per id, and none that joined later. One that is not ready may be leaving or
   * starting, so it has until the ready timeout.
   */
  boolean verifyEnd(RolloutRecord record) {
    if (!endTime.isRunning()) {
      endTime.start();
    }
    List<FleetView.Node> outdatedNodes = listOutdatedNodes(record);
    for (FleetView.Node node : outdatedNodes) {
      if (node.isReady() || endTime.elapsed().compareTo(settings.readyTimeout()) >= 0) {
        outdatedIds.add(node.nodeId());
        failureHandler.accept(
            "%s (incarnation %s) is still %s with version '%s'"
                .formatted(node.nodeId(), node.incarnation(), node.state(), node.appVersion()));
        checkIdIsUnique(node.nodeId());
      }
    }
    if (!outdatedNodes.isEmpty() || !verifyPorts() || !areUpgradedNodesReady()) {
      return !outdatedIds.isEmpty();
    }
    record.listNodes(Phase.SKIPPED).forEach(node -> checkIdIsUnique(node.successorId()));
    if (hasCurrentView()) {
      monitors.values().forEach(monitor -> monitor.checkLatestView().ifPresent(failureHandler));
    }
    return true;
  }

  /** Returns the nodes for which {@link #verifyEnd} has failed. */
  List<String> getOutdatedIds() {
    return outdatedIds;
  }

  /** A node that is still starting is left to {@link #listOutdatedNodes}. */
  private void monitorSkippedNodes() {
    skippedNodes.stream()
        .filter(node -> !monitors.containsKey(node.nodeId()))
        .filter(node -> fleet.findNode(node.nodeId()).filter(FleetView.Node::isStarting).isEmpty())
        .forEach(this::monitorNode);
  }

  private Optional<String> findProblem(UpgradedNodeMonitor monitor) {
    Optional<String> problem =
        hasCurrentView()
            ? monitor.observeFleet(fleet).or(() -> describeSharedId(monitor.getNodeId()))
            : Optional.empty();
    if (!isPollSuccessful || !fleet.isServedByReadyNode()) {
      monitor.observePort(probe);
    }
    return problem.or(monitor::checkTimeouts);
  }

  private Optional<String> describeSharedId(String nodeId) {
    long readyCount =
        fleet.nodes().stream()
            .filter(node -> node.isReady() && node.nodeId().equals(nodeId))
            .count();
    return readyCount > 1
        ? Optional.of(
            "%d ready nodes have the id %s; give each its own --node-id"
                .formatted(readyCount, nodeId))
        : Optional.empty();
  }

  /** A surge may have stopped every node through which the fleet is read. */
  private boolean verifyPorts() {
    return hasCurrentView()
        || monitors.values().stream().allMatch(monitor -> monitor.verifyPort(probe));
  }

  /** Returns whether the latest poll got a view from a node that knows the whole fleet. */
  private boolean hasCurrentView() {
    return isPollSuccessful && (fleet.isServedByReadyNode() || fleet.isServedByLeavingNode());
  }

  /** Returns the selected nodes that run another version, or are still starting. */
  private List<FleetView.Node> listOutdatedNodes(RolloutRecord record) {
    List<String> replacedIds =
        record.listNodes(Phase.DONE).stream().map(NodeProgress::nodeId).toList();
    return fleet.nodes().stream()
        .filter(node -> settings.nodeIds().isEmpty() || selectedIds.contains(node.nodeId()))
        .filter(node ->
            !node.appVersion().equals(settings.version())
                || (isPollSuccessful && node.isStarting()))
        .filter(node ->
            isPollSuccessful || !replacedIds.contains(node.nodeId()) || hasIgnoredStop(node))
        .toList();
  }

  /** The failure of a poll does not prove that the node which served the last view has exited. */
  private boolean hasIgnoredStop(FleetView.Node node) {
    return node.isReady()
        && probe.checkReadiness(node.cellUrl(), STOPPED_NODE_PROBE_TIMEOUT).isEmpty();
  }
}
