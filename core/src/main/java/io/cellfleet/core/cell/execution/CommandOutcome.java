package io.cellfleet.core.cell.execution;

import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.storage.state.CellState;
import io.cellfleet.core.storage.state.IdempotencyRecords.IdempotencyRecord;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * What a command does to one state of its cell. It has no effect until the event loop applies it.
 */
sealed interface CommandOutcome {
  /** The command's key has an idempotency record, which has not been renewed. */
  record Repeat(IdempotencyRecord record) implements CommandOutcome {}

  /**
   * The command repeats {@code record}, which {@code change} gives the date {@code stampSeconds}.
   */
  record Renewal(IdempotencyRecord record, CellChange change, CellState newState, long stampSeconds)
      implements Logged {}

  /** An outcome whose response waits for the commit of its change. */
  sealed interface Logged extends CommandOutcome {
    CellChange change();

    CellState newState();
  }

  /** The command's key has no idempotency record, but has a key entry or a pending reply. */
  record LateRepeat(CellResponse response) implements CommandOutcome {}

  /** The command has not run. */
  record Refusal(CellResponse response) implements CommandOutcome {}

  /**
   * The command has not run, and leaves its queue so that it delays no other.
   *
   * @param preparation is called on the event loop, and yields the invocation to queue again,
   *     unless it has answered that invocation
   */
  record Deferral(Supplier<CompletableFuture<Invocation>> preparation) implements CommandOutcome {}

  /**
   * The command has run, but {@link CommandEvaluator#evaluateResult} has not yet processed {@code
   * result}.
   */
  record Unevaluated(ExecutionResult result) implements CommandOutcome {}

  /** The command has run and changes nothing. */
  record Observation(ExecutionResult result, CellResponse response) implements CommandOutcome {}

  /** The command has run, and {@code change} has a record with the date {@code stampSeconds}. */
  record Write(
      ExecutionResult result,
      CellResponse response,
      CellChange change,
      CellState newState,
      long stampSeconds)
      implements Logged {}
}
