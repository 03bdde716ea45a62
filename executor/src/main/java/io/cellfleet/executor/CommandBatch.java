package io.cellfleet.executor;

import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.spi.CommandSequence;
import io.cellfleet.core.spi.ExecutionResult;
import java.time.Duration;
import java.util.List;

/**
 * Runs consecutive commands of a cell on one worker, which owns the instance.
 *
 * <p>Invariant: only the first result can be a failure. A later command that fails, needs a
 * reservation, or that the {@link Watchdog} finds slow, ends the batch and runs again as the first
 * of the next, where it has the full limits and can quarantine the cell.
 */
final class CommandBatch implements Invocation.Work {
  /**
   * No further command starts after this time. A cell runs one batch per iteration of the event
   * loop, so a shorter limit would cap its rate just when the event loop is busy.
   */
  private static final Duration MAX_DURATION = Watchdog.TICK_INTERVAL.dividedBy(2);

  private final TransactionRunner runner;
  private final CommandSequence sequence;
  private final ResultBudget budget;
  private boolean isFirstSkipped;

  CommandBatch(TransactionRunner runner, CommandSequence sequence, ResultBudget budget) {
    this.runner = runner;
    this.sequence = sequence;
    this.budget = budget;
  }

  @Override
  public ExecutionResult runMethod(CellRequest request, MemoryMeter meter) {
    isFirstSkipped = sequence.trySkipCommand();
    return isFirstSkipped ? CommandSequence.SKIPPED : runner.runMeteredTransaction(request, meter);
  }

  @Override
  public void runContinuation(ExecutionResult firstResult) {
    List<CellRequest> commands = sequence.getCommands();
    if (!(isFirstSkipped || finishCommand(firstResult)) || commands.size() == 1) {
      return;
    }
    // A later command is likely to build such a result too, only to be refused the memory for it.
    if (firstResult instanceof ExecutionResult.Returned returned
        && budget.needsReservation(returned.body().size())) {
      return;
    }
    long startNanos = System.nanoTime();
    for (CellRequest command : commands.subList(1, commands.size())) {
      if (!runLaterCommand(command) || System.nanoTime() - startNanos > MAX_DURATION.toNanos()) {
        return;
      }
    }
  }

  /** Returns whether a further command may run. */
  private boolean runLaterCommand(CellRequest command) {
    if (sequence.trySkipCommand()) {
      return true;
    }
    var meter = MemoryMeter.createForLaterCommand(sequence.getState(), budget);
    return finishCommand(runner.runMeteredTransaction(command, meter));
  }

  private boolean finishCommand(ExecutionResult result) {
    return !(result instanceof ExecutionResult.Failed) && sequence.finishCommand(result);
  }
}
