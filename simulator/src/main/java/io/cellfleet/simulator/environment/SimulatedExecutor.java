package io.cellfleet.simulator.environment;

import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.spi.CellExecutor;
import io.cellfleet.core.spi.CommandSequence;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.spi.StateSnapshot;
import io.cellfleet.core.spi.TaskExecutor;
import io.cellfleet.core.storage.state.PageMisses;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Runs the test cell after a simulated delay, and always a whole batch of commands. */
public record SimulatedExecutor(EventLoop loop, CellCode cell, TaskExecutor tasks)
    implements CellExecutor {
  public SimulatedExecutor(EventLoop loop, CellCode cell) {
    this(loop, cell, cell.createTaskExecutor(loop));
  }

  @Override
  public TaskExecutor getTaskExecutor() {
    return tasks;
  }

  @Override
  public CompletableFuture<ExecutionResult> execute(CellRequest request, StateSnapshot state) {
    return loop.runOnWorker(FaultKind.SLOW_CELL, () -> runCell(request, state));
  }

  @Override
  public CompletableFuture<ExecutionResult> executeCommands(CommandSequence sequence) {
    return loop.runOnWorker(
        FaultKind.SLOW_CELL,
        () -> {
          List<ExecutionResult> results = new ArrayList<>();
          for (CellRequest command : sequence.getCommands()) {
            if (sequence.trySkipCommand()) {
              results.add(CommandSequence.SKIPPED);
              continue;
            }
            results.add(runCell(command, sequence.getState()));
            if (!sequence.finishCommand(results.getLast())) {
              break;
            }
          }
          return results.getFirst();
        });
  }

  private ExecutionResult runCell(CellRequest request, StateSnapshot state) {
    return PageMisses.runChecked(state, view -> cell.execute(request, view));
  }
}
