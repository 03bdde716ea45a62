package io.cellfleet.simulator.environment;

import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.spi.CellExecutor;
import io.cellfleet.core.spi.CommandState;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.spi.StateSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Runs the test cell after a simulated delay, and always a whole batch of commands. */
public record SimulatedExecutor(EventLoop loop, CellCode cell) implements CellExecutor {
  @Override
  public CompletableFuture<ExecutionResult> execute(CellRequest request, StateSnapshot state) {
    return loop.runOnWorker(FaultKind.SLOW_CELL, () -> cell.execute(request, state));
  }

  @Override
  public CompletableFuture<List<ExecutionResult>> executeCommands(
      List<CellRequest> commands, CommandState state) {
    return loop.runOnWorker(
        FaultKind.SLOW_CELL,
        () -> {
          List<ExecutionResult> results = new ArrayList<>();
          CommandState current = state;
          for (CellRequest command : commands) {
            results.add(cell.execute(command, current));
            current = current.applyResult(results.getLast());
          }
          return results;
        });
  }
}
