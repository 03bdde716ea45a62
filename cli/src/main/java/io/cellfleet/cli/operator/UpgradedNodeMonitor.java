package io.cellfleet.cli.operator;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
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
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration READINESS_TIMEOUT = Duration.ofSeconds(2);
  private static final String INCARNATION_COUNTER = "incarnations_started";

  private final Rollout.Settings settings;
  private final Stopwatch unreadyTime = Stopwatch.createUnstarted();
  private final Stopwatch absentTime = Stopwatch.createUnstarted();
  private FleetView.Node monitored;
  private boolean missingFromLatestView;

  /** The node's cell port has answered this machine, so a later failure is significant. */
  private boolean portReachable;

  UpgradedNodeMonitor(FleetView.Node monitored, Rollout.Settings settings) {
    this.monitored = monitored;
    this.settings = settings;
    setRunning(unreadyTime, !monitored.isReady());
  }

  boolean isReady() {
    return !unreadyTime.isRunning();
  }

  /**
   * Evaluates a current view of a ready or leaving node, and returns why the rollout must stop if
   * the process has exited. The view of a leaving node starts no timeout, since none may follow it.
   */
  Optional<String> observeFleet(FleetView fleet) {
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
    if (!isReady()
        && portReachable
        && probe.checkReadiness(monitored.cellUrl(), READINESS_TIMEOUT) == PortProbe.Result.READY) {
      cancelTimeouts();
    }
  }

  /** Returns why the rollout must stop if the node has been absent or unready for too long. */
  Optional<String> checkTimeouts() {
    if (hasElapsed(absentTime, getRejoinTimeout())) {
      return Optional.of(describeAbsence());
    }
    return !absentTime.isRunning() && hasElapsed(unreadyTime, settings.readyTimeout())
        ? Optional.of(
            "%s runs %s, but has not been ready for --ready-timeout=%ds"
                .formatted(
                    monitored.nodeId(), settings.version(), settings.readyTimeout().toSeconds()))
        : Optional.empty();
  }

  /**
   * Must be called before the views of the fleet can end. Returns whether the port has answered.
   */
  boolean probePort(PortProbe probe) {
    portReachable = portReachable || probe.getsResponse(monitored.cellUrl(), PROBE_TIMEOUT);
    return portReachable;
  }

  /**
   * Returns why the rollout must fail if no further view follows. If the latest one is outdated,
   * the node's port shows whether it has since exited, lost its lease, or resumed from a pause.
   */
  Optional<String> checkLatestView(boolean viewOutdated, PortProbe probe) {
    if (!viewOutdated || !portReachable) {
      return missingFromLatestView ? Optional.of(describeAbsence()) : Optional.empty();
    }
    PortProbe.Result result = probe.checkReadiness(monitored.cellUrl(), REJOIN_TIMEOUT);
    Stopwatch waitTime = Stopwatch.createStarted();
    while (result == PortProbe.Result.NOT_READY && !hasElapsed(waitTime, getRejoinTimeout())) {
      Uninterruptibles.sleepUninterruptibly(Rollout.POLL_INTERVAL);
      result = probe.checkReadiness(monitored.cellUrl(), REJOIN_TIMEOUT);
    }
    return switch (result) {
      case READY -> Optional.empty();
      case NO_RESPONSE -> Optional.of(describeAbsence());
      case NOT_READY ->
          Optional.of(
              "%s runs %s, but its /readyz has answered 503 for %d s"
                  .formatted(
                      monitored.nodeId(), settings.version(), getRejoinTimeout().toSeconds()));
    };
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
