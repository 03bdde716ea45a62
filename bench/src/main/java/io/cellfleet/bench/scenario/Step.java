package io.cellfleet.bench.scenario;

import io.cellfleet.bench.history.EventType;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** One step of a scenario; {@code text} is its specification and its label in the report. */
public record Step(String text, Action action) {
  /** Returns the step's highest rate, as a multiple of the workload's. */
  public double getMaxRateMultiplier() {
    return switch (unwrapAction()) {
      case Load load -> load.rateMultiplier();
      case FindPeak _ -> Double.POSITIVE_INFINITY;
      default -> 1;
    };
  }

  /** Returns whether the step holds or delays network traffic. */
  public boolean needsRelay() {
    return listFaultKinds().stream().anyMatch(FaultKind::needsRelay);
  }

  /** Returns whether the step selects its nodes by their zone. */
  public boolean needsZones() {
    return listFaults().stream().anyMatch(fault -> fault.selection() == NodeSelection.ZONE);
  }

  List<FaultKind> listFaultKinds() {
    return listFaults().stream().map(NodeFault::kind).toList();
  }

  private List<NodeFault> listFaults() {
    return switch (unwrapAction()) {
      case NodeFault fault -> List.of(fault);
      case Deploy deploy -> deploy.faults().stream().map(ScheduledFault::fault).toList();
      default -> List.of();
    };
  }

  /** Returns the action without its {@link Contention}. */
  Action unwrapAction() {
    return action instanceof Contention contention ? contention.action() : action;
  }

  /** What a step does. A node count above the fleet's size means all nodes. */
  public sealed interface Action {}

  /** An action that the harness performs itself, as one row of the report. */
  sealed interface ControlledAction extends Action {}

  /** An action that needs control of the node processes. */
  sealed interface ProcessAction extends ControlledAction {}

  /** An action that others perform. A file {@code NAME.done} ends it. */
  sealed interface Observation extends Action {
    String name();
  }

  /** Which nodes a fault hits. A random choice could be a node whose failure tests nothing. */
  enum NodeSelection {
    LARGEST_OWNERS,
    LOG_WRITERS,
    /** The nodes in the zone of the busiest log writer. */
    ZONE
  }

  record Load(double rateMultiplier, Duration duration) implements ControlledAction {}

  /** One cell gets {@code writeRate} further writes per second, of {@code byteCount} each. */
  record NoisyCell(double writeRate, int byteCount, Duration duration)
      implements ControlledAction {}

  /** Busy threads compete with the fleet for its machine's CPU time during {@code action}. */
  record Contention(int threadCount, ControlledAction action) implements ProcessAction {}

  record FindPeak(double initialMultiplier, Duration stageDuration) implements Action {}

  record Deploy(int nodeCount, int batchSize, List<ScheduledFault> faults)
      implements ProcessAction {}

  record Surge(int surgeCount) implements ProcessAction {}

  record AddNodes(int nodeCount, Duration observationPeriod) implements ProcessAction {}

  record RemoveNodes(int nodeCount, Duration observationPeriod) implements ProcessAction {}

  record NodeFault(FaultKind kind, NodeSelection selection, int nodeCount, Duration duration)
      implements ProcessAction {}

  record Terminate(int nodeCount) implements ProcessAction {}

  /**
   * A fault that starts {@code offset} after its deploy, and not before the previous fault ends.
   */
  record ScheduledFault(NodeFault fault, Duration offset) {}

  record StoreFault(EventType eventType, Map<String, Object> faults, Duration duration)
      implements ControlledAction {}

  /** {@code bucketPath} is the bucket and prefix of the fleet. */
  record Backup(String bucketPath) implements ControlledAction {}

  record Observe(String name, Duration duration) implements Observation {}

  /** A node that is unready for {@code nodeTimeout} is no longer awaited. */
  record ObserveDeploy(Duration timeout, Duration nodeTimeout) implements Observation {
    @Override
    public String name() {
      return "observe-deploy";
    }
  }

  record ObserveRestart(Duration timeout) implements Observation {
    @Override
    public String name() {
      return "observe-restart";
    }
  }
}
