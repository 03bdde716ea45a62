package io.cellfleet.cli.rollout;

import java.time.Duration;
import java.util.List;

/** The flags of {@link RolloutCommand}. An empty {@code nodeIds} selects every running node. */
record RolloutSettings(
    String version,
    List<String> nodeIds,
    List<String> command,
    int maxUnavailable,
    Duration readyTimeout,
    Duration gateTimeout,
    Duration observationPeriod,
    int surgeCount,
    boolean allowRegressions,
    boolean allowDowntime) {
  boolean isSurge() {
    return surgeCount > 0;
  }

  RolloutSettings withTarget(String newVersion, List<String> newNodeIds) {
    return new RolloutSettings(
        newVersion,
        newNodeIds,
        command,
        maxUnavailable,
        readyTimeout,
        gateTimeout,
        observationPeriod,
        surgeCount,
        allowRegressions,
        allowDowntime);
  }
}
