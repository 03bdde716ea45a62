package io.cellfleet.cli.rollout;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import io.cellfleet.cli.operator.FleetView;
import io.cellfleet.cli.operator.PortProbe;
import java.time.Duration;
import java.util.Optional;

/**
 * Checks that the process which a rollout has started for one node id stays in the fleet.
 *
 * <p>A process that is fenced, as after a pause, rejoins with a higher incarnation count. Any other
 * new incarnation belongs to a new process, so the monitored one has exited. Not thread-safe.
 */
final class UpgradedNodeMonitor {
  private static final Duration REJOIN_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration READINESS_TIMEOUT = Duration.ofSeconds(2);
  private static final String INCARNATION_COUNTER = "incarnations_started";

  private final RolloutSettings settings;
  private final Stopwatch unreadyTime = Stopwatch.createUnstarted();
  private final Stopwatch absentTime = Stopwatch.createUnstarted();
  private FleetView.Node monitored;
  private boolean missingFromLatestView;

  /** Runs from the first call of {@link #verifyPort} after the latest view. */
  private final Stopwatch verificationTime = Stopwatch.createUnstarted();

  /** Why the latest probe of {@link #verifyPort} has failed, or empty if it has succeeded. */
  private Optional<String> portProblem = Optional.empty();

  UpgradedNodeMonitor(FleetView.Node monitored, RolloutSettings settings) {
    this.monitored = monitored;
    this.settings = settings;
    setRunning(unreadyTime, !monitored.isReady());
  }

  String getNodeId() {
    return monitored.nodeId();
  }

  boolean isReady() {
    return !unreadyTime.isRunning();
  }

  /**
   * Evaluates a current view of a ready or leaving node, and returns why the rollout must stop if
   * the process has exited. The view of a leaving node starts no timeout, since none may follow it.
   */
  Optional<String> observeFleet(FleetView fleet) {
    verificationTime.reset();
    Optional<FleetView.Node> current =
        fleet.findIncarnation(monitored.incarnation()).or(() -> findLaterIncarnation(fleet));
    if (fleet.isServedByReadyNode()) {
      setRunning(absentTime, current.isEmpty());
      setRunning(unreadyTime, current.filter(FleetView.Node::isReady).isEmpty());
    } else if (current.filter(FleetView.Node::isReady).isPresent()) {
      cancelTimeouts();
    }
    boolean reachable = current.filter(FleetView.Node::isReachable).isPresent();
    // A drained node may be shutting down, so its failure to reach a peer proves nothing.
    if (reachable || current.isEmpty() || fleet.isInService(fleet.servedBy())) {
      missingFromLatestView = !reachable;
    }
    // An unreachable node reports no counters.
    FleetView.Node node = current.filter(FleetView.Node::isReachable).orElse(monitored);
    if (!node.incarnation().equals(monitored.incarnation())
        && (!node.appVersion().equals(monitored.appVersion())
            || node.getCounter(INCARNATION_COUNTER) <= monitored.getCounter(INCARNATION_COUNTER))) {
      return Optional.of(
          "%s exited after it had started with %s, and was started again"
              .formatted(monitored.nodeId(), settings.version()));
    }
    monitored = node;
    return Optional.empty();
  }

  /** Must be called while no ready node gives a view, since none may report the node's return. */
  void observePort(PortProbe probe) {
    if (!isReady() && probe.checkReadiness(monitored.cellUrl(), READINESS_TIMEOUT).isEmpty()) {
      cancelTimeouts();
    }
  }

  /**
   * Returns why the rollout must stop if the node has been absent, unready or unverified for too
   * long.
   */
  Optional<String> checkTimeouts() {
    if (hasElapsed(absentTime, getRejoinTimeout())) {
      return Optional.of(describeAbsence());
    }
    if (portProblem.isPresent() && hasElapsed(verificationTime, getRejoinTimeout())) {
      return Optional.of(
          missingFromLatestView
              ? describeAbsence()
              : "cannot verify that %s still runs %s: no --admin node reports on it, and %s. Check it with `status`, and list a node that stays or a successor in --admin"
                  .formatted(monitored.nodeId(), settings.version(), portProblem.get()));
    }
    return !absentTime.isRunning() && hasElapsed(unreadyTime, settings.readyTimeout())
        ? Optional.of(
            "%s runs %s, but has not been ready for --ready-timeout=%ds"
                .formatted(
                    monitored.nodeId(), settings.version(), settings.readyTimeout().toSeconds()))
        : Optional.empty();
  }

  /**
   * Returns whether the node's cell port has reported readiness since the latest view. It probes
   * only until the first success, because a node delays its shutdown for repeated health checks.
   */
  boolean verifyPort(PortProbe probe) {
    if (!verificationTime.isRunning() || portProblem.isPresent()) {
      setRunning(verificationTime, true);
      portProblem = probe.checkReadiness(monitored.cellUrl(), getRejoinTimeout());
    }
    return portProblem.isEmpty();
  }

  /** Returns why the rollout must fail if it ends with the latest view. */
  Optional<String> checkLatestView() {
    return missingFromLatestView ? Optional.of(describeAbsence()) : Optional.empty();
  }

  private Duration getRejoinTimeout() {
    return Comparators.min(REJOIN_TIMEOUT, settings.readyTimeout());
  }

  private void cancelTimeouts() {
    absentTime.reset();
    unreadyTime.reset();
  }

  private String describeAbsence() {
    return "%s was ready after its restart, but no longer runs %s"
        .formatted(monitored.nodeId(), settings.version());
  }

  /** The view of another node may be old enough to show the incarnation before the restart. */
  private Optional<FleetView.Node> findLaterIncarnation(FleetView fleet) {
    return fleet
        .findNode(monitored.nodeId())
        .filter(node -> node.startDateSeconds() >= monitored.startDateSeconds());
  }

  private static boolean hasElapsed(Stopwatch stopwatch, Duration timeout) {
    return stopwatch.isRunning() && stopwatch.elapsed().compareTo(timeout) >= 0;
  }

  private static void setRunning(Stopwatch stopwatch, boolean running) {
    if (!running) {
      stopwatch.reset();
    } else if (!stopwatch.isRunning()) {
      stopwatch.start();
    }
  }
}
