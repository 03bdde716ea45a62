package io.cellfleet.simulator.environment;

import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.spi.StateSnapshot;
import io.cellfleet.core.spi.TaskExecutor;

/** The methods of all cell types of a simulation. */
public interface CellCode {
  ExecutionResult execute(CellRequest request, StateSnapshot state);

  /** Returns the executor of tasks for the node that runs on {@code loop}. */
  default TaskExecutor createTaskExecutor(EventLoop loop) {
    return TaskExecutor.NONE;
  }
}
