package io.cellfleet.executor;

import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.spi.CommandState;
import io.cellfleet.core.spi.ExecutionResult;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;

/**
 * Runs a cell's further commands on the worker that has just run the first.
 *
 * <p>Invariant: only the first result can be a failure. A later command that fails, needs a
 * reservation, or that the {@link Watchdog} finds slow, ends the batch and runs again as the first
 * of the next, where it has the full limits and can quarantine the cell.
 */
final class CommandBatch {
  /** No further command starts after this time. */
  private static final Duration MAX_DURATION = Duration.ofMillis(2);

  private final TransactionRunner runner;
  private final List<CellRequest> commands;
  private final CommandState initialState;
  private final ResultBudget budget;

  /** Appended to by the worker, and read by the event loop, possibly before the batch has ended. */
  private final Queue<ExecutionResult> laterResults = new ConcurrentLinkedQueue<>();

  CommandBatch(
      TransactionRunner runner,
      List<CellRequest> commands,
      CommandState initialState,
      ResultBudget budget) {
    this.runner = runner;
    this.commands = commands;
    this.initialState = initialState;
    this.budget = budget;
  }

  void runLaterCommands(ExecutionResult firstResult) {
    if (commands.size() == 1 || firstResult instanceof ExecutionResult.Failed) {
      return;
    }
    long startNanos = System.nanoTime();
    CommandState state = initialState;
    ExecutionResult result = firstResult;
    for (CellRequest command : commands.subList(1, commands.size())) {
      state = state.applyResult(result);
      var meter = new MemoryMeter(state, budget);
      meter.release(); // A large result would wait for its turn outside the budget.
      result = runner.runMeteredTransaction(command, meter);
      if (result instanceof ExecutionResult.Failed) {
        return;
      }
      laterResults.add(result);
      if (System.nanoTime() - startNanos > MAX_DURATION.toNanos()) {
        return;
      }
    }
  }

  /** Returns the results of the commands that have finished. */
  List<ExecutionResult> collectResults(ExecutionResult firstResult) {
    return firstResult instanceof ExecutionResult.Failed || laterResults.isEmpty()
        ? List.of(firstResult)
        : Stream.concat(Stream.of(firstResult), laterResults.stream()).toList();
  }
}
