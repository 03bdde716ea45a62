package io.cellfleet.simulator.invariant;

import io.cellfleet.simulator.environment.FaultKind.Category;
import io.cellfleet.simulator.environment.Nanos;
import io.cellfleet.simulator.environment.NodeProcess;
import io.cellfleet.simulator.fleet.FleetInvariant;
import io.cellfleet.simulator.history.InvariantViolation;
import java.util.HashMap;
import java.util.Map;

/** A node keeps its incarnation unless a fault affected that node itself shortly before. */
public final class HealthyNodeNeverFenced implements FleetInvariant {
  /** The time after its own fault in which a node may still learn that it was fenced. */
  private static final long DETECTION_NANOS = 10 * Nanos.SECOND;

  private final Map<NodeProcess, String> incarnations = new HashMap<>();

  @Override
  public void checkProcess(NodeProcess process) {
    String current = process.getIncarnation().orElse("");
    String previous = incarnations.put(process, current);
    if (previous != null
        && !previous.isEmpty()
        && !previous.equals(current)
        && process.getPhase() != NodeProcess.Phase.STOPPING
        && process
                .getFaults()
                .getHealthyNanos(
                    Category.SUSPENSION,
                    Category.CLOCK,
                    Category.NETWORK,
                    Category.STORE,
                    Category.CORRUPTION)
            > DETECTION_NANOS) {
      throw new InvariantViolation(
          getClass(),
          "a healthy node lost its incarnation",
          "process=" + process + " incarnation=" + previous);
    }
  }
}
