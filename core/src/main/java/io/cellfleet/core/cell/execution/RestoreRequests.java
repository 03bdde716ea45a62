package io.cellfleet.core.cell.execution;

import io.cellfleet.core.base.time.StoreClock;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.storage.state.ApplicationState;
import io.cellfleet.core.storage.state.CellState;
import io.cellfleet.core.storage.state.RestoreSteps;

/** Executes the requests with {@code restore} or {@code restore_step}, which run no cell code. */
final class RestoreRequests {
  static final CommandOutcome CELL_LOCKED =
      new CommandOutcome.Refusal(
          CellResponse.newBuilder().setError(RestoreSteps.CELL_RESTORING).build());

  private static final CommandOutcome NOT_FINALIZED =
      new CommandOutcome.Refusal(
          CellErrors.buildResponse(
              ErrorKind.UNAVAILABLE,
              "not_finalized",
              "A restore can lock the cell only after its shard has been upgraded to format 2"));

  private static final CommandOutcome LOCK_REQUIRED =
      new CommandOutcome.Refusal(
          CellErrors.buildResponse(
              ErrorKind.INVALID_ARGUMENT,
              "restore_superseded",
              "The fleet was finalized after this restore began, and a later one has run"));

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

  /**
   * Applies a restore step, or a replacement without a lock, to {@code state}. Call on a worker.
   */
  static CommandOutcome executeCommand(
      Invocation command, CellState state, CommandEvaluator evaluator) {
    return evaluator
        .findEarlyOutcome(command, state)
        .map(outcome -> acceptEqualState(command.request(), state, outcome))
        .orElseGet(() ->
            executeRequest(
                command.request(),
                state.applyFloor(command.getVersionFloor()),
                evaluator.usesFormat2()));
  }

  /** A repeated import reports the cells that it has written as equal, instead of as conflicts. */
  private static CommandOutcome acceptEqualState(
      CellRequest request, CellState state, CommandOutcome outcome) {
    if (outcome instanceof CommandOutcome.Observation(ExecutionResult _, CellResponse response)
        && response.getError().getKind() == ErrorKind.PRECONDITION_FAILED
        && ApplicationState.countDifferences(state.data(), request.getArgument())
            instanceof ExecutionResult.Returned count
        && ApplicationState.parseDifferenceCount(count.body()) == 0) {
      return new CommandOutcome.Unevaluated(count);
    }
    return outcome;
  }

  private static CommandOutcome executeRequest(
      CellRequest request, CellState state, boolean usesFormat2) {
    if (request.hasRestoreStep()) {
      return usesFormat2
          ? new CommandOutcome.Unevaluated(
              RestoreSteps.executeStep(request.getRestoreStep(), request.getArgument(), state))
          : NOT_FINALIZED;
    }
    // This replacement has no lock and may be delayed past a restore with locks, which does not
    // wait for its deadline. If such a restore has run, accept the replacement only with If-Match,
    // which detects that restore because it changes the cell's version.
    return RestoreSteps.hasProgress(state.data()) && !request.getPrecondition().hasIfMatch()
        ? LOCK_REQUIRED
        : new CommandOutcome.Unevaluated(
            ApplicationState.computeReplacement(state.data(), request.getArgument()));
  }
}
