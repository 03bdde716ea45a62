package io.cellfleet.core.cell.routing;

import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.RequestStages;
import java.util.function.Supplier;

/**
 * The parts of a response, which an I/O thread can combine. Immutable.
 *
 * @param outcome the reply or the error
 * @param stages a pure function
 */
public record ClientResponse(
    CellResponse outcome, boolean metHandoff, Supplier<RequestStages> stages) {
  /** Returns the response to a request that was not routed. */
  public static ClientResponse of(CellResponse outcome) {
    return new ClientResponse(outcome, outcome.getMetHandoff(), outcome::getStages);
  }

  public CellResponse toCellResponse() {
    return outcome.toBuilder().setMetHandoff(metHandoff).setStages(stages.get()).build();
  }
}
