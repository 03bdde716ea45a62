package io.cellfleet.bench.scenario;

import io.cellfleet.bench.history.EventType;
import java.time.Duration;
import java.util.Map;

/** One step of a scenario; {@code text} is its specification and its label in the report. */
public record Step(String text, Action action) {
  /** Returns the step's highest rate, as a multiple of the workload's. */
  public double getMaxRateMultiplier() {
    return switch (action) {
      case Load load -> load.rateMultiplier();
      case FindPeak _ -> Double.POSITIVE_INFINITY;
      default -> 1;
    };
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
    LOG_WRITERS
  }

  record Load(double rateMultiplier, Duration duration) implements ControlledAction {}

  record FindPeak(double initialMultiplier, Duration stageDuration) implements Action {}

  record Deploy(int nodeCount, int batchSize) implements ProcessAction {}

  record AddNodes(int nodeCount, Duration observationPeriod) implements ProcessAction {}

  record RemoveNodes(int nodeCount, Duration observationPeriod) implements ProcessAction {}

  record Kill(NodeSelection selection, int nodeCount, Duration downtime) implements ProcessAction {}

  record Terminate(int nodeCount) implements ProcessAction {}

  record Pause(NodeSelection selection, Duration duration) implements ProcessAction {}

  record CutFromStore(Duration duration) implements ProcessAction {}

  record StoreFault(EventType eventType, Map<String, Object> faults, Duration duration)
      implements ControlledAction {}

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
