package io.cellfleet.bench.scenario;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.cellfleet.bench.fleet.Fleet;
import io.cellfleet.bench.fleet.NodeMonitor;
import io.cellfleet.bench.fleet.NodeStatus;
import io.cellfleet.bench.fleet.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * Waits for one step whose deploy, restart or fault is driven from outside. Owned by one thread.
 */
final class FleetObserver {
  private final Map<NodeMonitor, NodeStatus> initialStatuses;
  private final Path markerFile;

  /** Observes the nodes that are ready now. Every wait ends once {@code markerFile} exists. */
  FleetObserver(Fleet fleet, Path markerFile) {
    initialStatuses =
        Maps.toMap(
            fleet.getNodes().stream().filter(NodeMonitor::isReady).toList(),
            NodeMonitor::getStatus);
    this.markerFile = markerFile;
  }

  /** A failed probe alone does not count, since a large fleet has some without a deploy. */
  void waitForFirstDrain(Duration timeout) throws InterruptedException {
    waitAtMost(
        timeout,
        () ->
            initialStatuses.keySet().stream()
                .anyMatch(node ->
                    node.getStatus().state().equals("draining")
                        || hasChanged(node, NodeStatus::appVersion)));
  }

  /** Waits until every node is ready with a new version, or unready for {@code nodeTimeout}. */
  boolean waitForDeploy(Duration timeout, Duration nodeTimeout) throws InterruptedException {
    // The first nodes may have been deployed before the step began.
    List<String> versions = initialStatuses.values().stream().map(NodeStatus::appVersion).toList();
    String oldVersion =
        versions.stream()
            .distinct()
            .max(Comparator.comparingInt(version -> Collections.frequency(versions, version)))
            .orElse("");
    return waitAtMost(
        timeout,
        () ->
            initialStatuses.keySet().stream()
                .allMatch(node ->
                    node.isReady()
                        ? !node.getStatus().appVersion().equals(oldVersion)
                        : node.getUnreadyTime().compareTo(nodeTimeout) > 0));
  }

  boolean waitForRestart(Duration timeout) throws InterruptedException {
    return waitAtMost(
        timeout,
        () ->
            initialStatuses.keySet().stream()
                .allMatch(node -> hasChanged(node, NodeStatus::incarnation) && node.isReady()));
  }

  void waitForMarkerFile(Duration timeout) throws InterruptedException {
    waitAtMost(timeout, () -> false);
  }

  List<String> listUnreadyNodes() {
    return initialStatuses.keySet().stream()
        .filter(node -> !node.isReady())
        .map(NodeMonitor::getNodeId)
        .toList();
  }

  /** Lets a later step have the same name. */
  void deleteMarkerFile() throws IOException {
    Files.deleteIfExists(markerFile);
  }

  private boolean hasChanged(NodeMonitor node, Function<NodeStatus, String> member) {
    return !member
        .apply(node.getStatus())
        .equals(member.apply(requireNonNull(initialStatuses.get(node))));
  }

  private boolean waitAtMost(Duration timeout, BooleanSupplier condition)
      throws InterruptedException {
    return Polling.waitAtMost(timeout, () -> condition.getAsBoolean() || Files.exists(markerFile));
  }
}
