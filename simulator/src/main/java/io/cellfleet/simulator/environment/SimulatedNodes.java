package io.cellfleet.simulator.environment;

import io.cellfleet.core.Node;
import io.cellfleet.core.base.config.NodeConfig;
import io.cellfleet.core.base.config.Tuning;
import io.cellfleet.core.operations.rollout.GateDecision;
import io.cellfleet.core.operations.rollout.GateQuery;
import io.cellfleet.core.proto.ApplicationSchema;
import io.cellfleet.core.spi.PeerAddress;
import io.cellfleet.core.spi.PeerResult;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** How the fleets of both simulations configure, address and query their nodes. */
public final class SimulatedNodes {
  /** What all nodes of a fleet have in common. */
  public record Settings(
      String zone,
      long memoryLimitBytes,
      Duration commitInterval,
      Tuning tuning,
      boolean postponesFinalization) {
    public NodeConfig createConfig(String nodeId, String hostName, int port, String appVersion) {
      return new NodeConfig(
          nodeId,
          hostName,
          port,
          /* cellUrl= */ "",
          appVersion,
          ApplicationSchema.getDefaultInstance(),
          zone,
          memoryLimitBytes,
          commitInterval,
          tuning,
          postponesFinalization);
    }
  }

  private SimulatedNodes() {}

  public static Optional<String> findIncarnation(Node node) {
    return node.getPeerAddress().map(PeerAddress::incarnation);
  }

  /** Returns how a running node's peer server refuses a call to {@code target}, if it does. */
  public static Optional<PeerResult> findRefusal(Node node, PeerAddress target) {
    Optional<PeerAddress> address = node.getPeerAddress();
    if (address.isEmpty()) {
      return Optional.of(new PeerResult.NotSent("no incarnation"));
    }
    return address.get().equals(target) ? Optional.empty() : Optional.of(new PeerResult.Gone());
  }

  /** Returns the reasons for which the rollout gate is closed. */
  public static CompletableFuture<List<String>> checkGate(Node node, int maxUnavailable) {
    return node.checkRolloutGate(
            new GateQuery(
                maxUnavailable,
                Optional.empty(),
                /* allowRegressions= */ false,
                /* allowDowntime= */ true))
        .thenApply(GateDecision::reasons);
  }
}
