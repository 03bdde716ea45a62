package io.cellfleet.simulator.environment;

import io.cellfleet.core.Node;
import io.cellfleet.core.base.config.NodeConfig;
import java.util.Optional;
import java.util.function.Function;

/** One run of a node, from its start to its exit. A restart creates another instance. */
public final class NodeProcess {
  /** What the operator has asked of the process, in order. */
  public enum Phase {
    SERVING,
    DRAINING,
    DRAINED,
    STOPPING
  }

  private final NodeConfig config;
  private final Host host;
  private final EventLoop loop;
  private final Node node;
  private Phase phase = Phase.SERVING;
  private long drainStartNanos;

  /** {@code nodeFactory} may keep its argument, but must not call it before it returns. */
  public NodeProcess(
      NodeConfig config, Host host, EventLoop loop, Function<NodeProcess, Node> nodeFactory) {
    this.config = config;
    this.host = host;
    this.loop = loop;
    node = nodeFactory.apply(this);
  }

  public NodeConfig getConfig() {
    return config;
  }

  public Host getHost() {
    return host;
  }

  public EventLoop getLoop() {
    return loop;
  }

  public Node getNode() {
    return node;
  }

  public FaultScope getFaults() {
    return loop.getFaults();
  }

  public Phase getPhase() {
    return phase;
  }

  public long getDrainStartNanos() {
    return drainStartNanos;
  }

  /** Enters {@code next}, unless the process has already reached it. */
  public void advancePhase(Phase next, long nowNanos) {
    if (next.compareTo(phase) > 0) {
      if (phase == Phase.SERVING) {
        drainStartNanos = nowNanos;
      }
      phase = next;
    }
  }

  public boolean isRunning() {
    return !loop.hasExited() && !loop.isPaused();
  }

  public boolean isReady() {
    return isRunning() && node.isReady();
  }

  public Optional<String> getIncarnation() {
    return SimulatedNodes.findIncarnation(node);
  }

  @Override
  public String toString() {
    return loop.getName();
  }
}
