package io.cellfleet.simulator.fleet;

import io.cellfleet.core.Node;
import io.cellfleet.core.spi.Scheduler;
import io.cellfleet.simulator.environment.EventLoop;
import io.cellfleet.simulator.environment.EventQueue;
import io.cellfleet.simulator.environment.Nanos;
import io.cellfleet.simulator.environment.NodeProcess;
import io.cellfleet.simulator.environment.SimulatedNodes;
import io.cellfleet.simulator.environment.World;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** Joins, drains, stops and redeploys nodes, as an orchestrator does. */
public final class Operator {
  /** The time for which a terminating node keeps serving, so that load balancers can react. */
  private static final long SHUTDOWN_DELAY_NANOS = 2 * Nanos.SECOND;

  private static final long GATE_POLL_NANOS = 500 * Nanos.MILLISECOND;

  private final World world;
  private final Fleet fleet;
  private final List<FleetInvariant> invariants;
  private final boolean faultFree;
  private boolean deploying;
  private Scheduler.Timer nextGatePoll = () -> {};
  private List<String> lastGateReasons = List.of();

  public Operator(World world, Scenario scenario, Fleet fleet, List<FleetInvariant> invariants) {
    this.world = world;
    this.invariants = invariants;
    this.fleet = fleet;
    faultFree = scenario.faultKinds().isEmpty();
  }

  /** Starts a random action. Without faults, one runs at a time and leaves a ready node. */
  public void startRandomAction() {
    if (faultFree && !isIdle()) {
      return;
    }
    int choice = world.random().nextInt(6);
    if (choice == 0 && !deploying) {
      deploying = true;
      fleet.publishRelease();
      recordAction("deploy", "operator");
      continueDeploy();
    } else if (choice == 1 || (faultFree && fleet.findProcesses(NodeProcess::isReady).size() < 2)) {
      if (fleet.getProcesses().size() < Scenario.MAX_NODE_COUNT) {
        recordAction("join", "operator");
        fleet.addNode();
      }
    } else {
      fleet
          .pickProcess(NodeProcess::isReady)
          .ifPresent(process ->
              terminateNode(
                  process,
                  world.random().nextLogUniform(SHUTDOWN_DELAY_NANOS, 10 * Nanos.SECOND),
                  world.random().nextBoolean(0.75) || fleet.getServingProcesses().size() == 1));
    }
  }

  /** Returns whether no deploy, drain or stop is in progress. */
  public boolean isIdle() {
    return !deploying && !isAnyNodeTerminating();
  }

  /** Stops replacing nodes. The fleet may be left with mixed versions. */
  public void cancelDeploy() {
    deploying = false;
    nextGatePoll.cancel();
  }

  public List<String> getLastGateReasons() {
    return lastGateReasons;
  }

  private void continueDeploy() {
    deploying = !fleet.findProcesses(this::isOutdated).isEmpty();
    if (!deploying) {
      return;
    }
    nextGatePoll = world.queue().schedule(GATE_POLL_NANOS, this::continueDeploy);
    if (fleet.getProcesses().size() < 2) {
      fleet.addNode();
    } else if (fleet.getProcesses().stream().allMatch(NodeProcess::isReady)) {
      NodeProcess process = world.random().pickElement(fleet.getProcesses());
      callNode(process, node -> SimulatedNodes.checkGate(node, 1), this::handleGateReasons);
    }
  }

  private void handleGateReasons(List<String> reasons) {
    lastGateReasons = reasons;
    world.trace().printLine("operator", () -> "rollout gate reasons=" + reasons);
    if (deploying
        && reasons.isEmpty()
        && fleet.getProcesses().size() > 1
        && fleet.getProcesses().stream().allMatch(NodeProcess::isReady)) {
      fleet
          .pickProcess(this::isOutdated)
          .ifPresent(process -> terminateNode(process, SHUTDOWN_DELAY_NANOS, true));
    }
  }

  /** Asks {@code process} to finalize the cluster version. A fault may prevent that. */
  public void finalizeClusterVersion(NodeProcess process) {
    recordAction("finalize", process.toString());
    callNode(process, Node::finalizeClusterVersion, _ -> {});
  }

  /** Drains a running process, and stops it once it is drained and the delay has elapsed. */
  public void terminateNode(NodeProcess process, long shutdownDelayNanos, boolean restart) {
    EventQueue queue = world.queue();
    long stopNanos = queue.getNowNanos() + shutdownDelayNanos;
    recordAction("drain", process.toString());
    process.advancePhase(NodeProcess.Phase.DRAINING, queue.getNowNanos());
    callNode(
        process,
        node -> node.drain().thenApply(_ -> node.getReport()),
        report -> {
          invariants.forEach(invariant -> invariant.checkDrainCompletion(process, report));
          world.trace().printLine(process.toString(), () -> "process drained");
          process.advancePhase(NodeProcess.Phase.DRAINED, queue.getNowNanos());
          queue.schedule(stopNanos - queue.getNowNanos(), () -> stopNode(process, restart));
        });
  }

  private void stopNode(NodeProcess process, boolean restart) {
    if (process.getLoop().hasExited()) {
      return;
    }
    recordAction("stop", process.toString());
    process.advancePhase(NodeProcess.Phase.STOPPING, world.queue().getNowNanos());
    // The server flushes the responses that are already complete before it exits.
    callNode(
        process,
        Node::stop,
        _ -> world.queue().schedule(Nanos.MICROSECOND, () -> exitProcess(process, restart)));
  }

  private void exitProcess(NodeProcess process, boolean restart) {
    if (!process.getLoop().hasExited()) {
      fleet.endProcess(process, /* silent= */ false);
      if (restart) {
        fleet.restartNode(process);
      }
    }
  }

  private static <T> void callNode(
      NodeProcess process, Function<Node, CompletableFuture<T>> method, Consumer<T> callback) {
    EventLoop loop = process.getLoop();
    loop.submit(() -> loop.observeFuture(method.apply(process.getNode()), callback));
  }

  private boolean isOutdated(NodeProcess process) {
    return !process.getConfig().appVersion().equals(fleet.getAppVersion());
  }

  private boolean isAnyNodeTerminating() {
    return fleet.getServingProcesses().size() < fleet.getProcesses().size();
  }

  private void recordAction(String action, String source) {
    world.trace().printLine(source, () -> "operator " + action);
    world.trace().addToCounter("operator " + action, 1);
  }
}
