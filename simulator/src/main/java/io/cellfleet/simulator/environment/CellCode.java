package io.cellfleet.simulator.environment;

import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.spi.StateSnapshot;

/** The methods of all cell types of a simulation. */
public interface CellCode {
  ExecutionResult execute(CellRequest request, StateSnapshot state);
}
