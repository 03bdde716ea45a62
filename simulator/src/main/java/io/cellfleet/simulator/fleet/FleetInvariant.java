package io.cellfleet.simulator.fleet;

import io.cellfleet.core.NodeReport;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.simulator.environment.NodeProcess;
import io.cellfleet.simulator.history.Attempt;

/**
 * A property of the nodes or the bucket, observed from outside the core. Each check throws {@link
 * InvariantViolation} if it fails.
 */
public interface FleetInvariant {
  /** Called for each running process every 100 ms, and among the first tasks after a pause. */
  default void checkProcess(NodeProcess process) {}

  /** Called when the bucket has executed a request of {@code process}. */
  default void checkStoreRequest(NodeProcess process, StoreRequest request, StoreResult result) {}

  /** Called with the report that the node gave at the moment when its drain completed. */
  default void checkDrainCompletion(NodeProcess process, NodeReport report) {}

  default void recordAttempt(NodeProcess process, Attempt attempt) {}

  default void checkResponse(NodeProcess process, Attempt attempt, CellResponse response) {}
}
