package io.cellfleet.core.cell.execution;

import io.cellfleet.core.base.time.StoreClock;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.storage.state.ApplicationState;
import io.cellfleet.core.storage.state.CellState;

/** The steps of a request with {@code restore}, which runs no cell code. */
final class RestoreRequests {
  private RestoreRequests() {}

  /**
   * Advances {@code clock} to the date at which the entry node sent {@code command}. That node has
   * waited until the deadlines of earlier restores passed, and an owner with a lagging date would
   * otherwise admit them after this one. Call on the event loop.
   */
  static void expireEarlierRestores(Invocation command, StoreClock clock) {
    clock.advanceTo(
        command.attempt().getDeadlineDateSeconds()
            - RequestDeadline.STORE_DATE_TIMEOUT.toSeconds());
  }

  /** Counts the keys of {@code state} that differ from the argument. Call on a worker. */
  static ExecutionResult executeQuery(Invocation query, CellState state) {
    return ApplicationState.countDifferences(state.data(), query.request().getArgument());
  }

  /** Replaces the application's part of {@code state} with the argument. Call on a worker. */
  static CommandOutcome executeCommand(
      Invocation command, CellState state, CommandEvaluator evaluator) {
    return evaluator
        .findEarlyOutcome(command, state)
        .orElseGet(() ->
            new CommandOutcome.Unevaluated(
                ApplicationState.computeReplacement(
                    state.data(), command.request().getArgument())));
  }
}
