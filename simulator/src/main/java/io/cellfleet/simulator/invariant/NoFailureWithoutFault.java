package io.cellfleet.simulator.invariant;

import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.simulator.environment.FaultKind.Category;
import io.cellfleet.simulator.environment.Messages;
import io.cellfleet.simulator.environment.NodeProcess;
import io.cellfleet.simulator.fleet.FleetInvariant;
import io.cellfleet.simulator.history.Attempt;
import io.cellfleet.simulator.history.HistoryChecker;
import io.cellfleet.simulator.history.InvariantViolation;

/** In a scenario without faults, no request gets a retryable error, even during a deploy. */
public final class NoFailureWithoutFault implements FleetInvariant {
  @Override
  public void checkResponse(NodeProcess process, Attempt attempt, CellResponse response) {
    // The crash of the whole fleet before the final read is the only fault of such a scenario.
    if (HistoryChecker.isRetryable(response)
        && process.getFaults().getHealthyNanos(Category.EXIT) > 0) {
      throw new InvariantViolation(
          getClass(),
          "a request failed with code=" + response.getError().getCode(),
          "process=%s %s -> %s".formatted(process, attempt, Messages.describeResponse(response)));
    }
  }
}
