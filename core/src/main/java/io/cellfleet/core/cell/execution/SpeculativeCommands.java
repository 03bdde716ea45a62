package io.cellfleet.core.cell.execution;

import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.spi.CommandSequence;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.spi.StateSnapshot;
import io.cellfleet.core.storage.state.CellState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * The first commands of a {@link CommandQueue} on their trip to a worker, where each is evaluated
 * on the state that its predecessors would leave.
 *
 * <p>The worker owns the state. The event loop may call {@link #listOutcomes} at any time.
 */
final class SpeculativeCommands implements CommandSequence {
  /** An outcome that is valid only if its command's turn finds {@code assumedState}. */
  record SpeculativeOutcome(CellState assumedState, CommandOutcome outcome) {}

  /** Each outcome keeps its own version of the pages that it has changed. */
  private static final long MAX_COPIED_BYTES = 4 << 20;

  private final CommandEvaluator evaluator;
  private final List<Invocation> invocations;
  private final List<CellRequest> commands;
  private final SpeculativeOutcome[] outcomes;

  /** Publishes a prefix of {@link #outcomes}. */
  private volatile int finishedCount;

  private CellState state;
  private long copiedBytes;

  SpeculativeCommands(
      CommandEvaluator evaluator,
      List<Invocation> invocations,
      CellState state,
      DateCheck dateCheck) {
    this.evaluator = evaluator;
    this.invocations = invocations;
    this.state = state;
    this.outcomes = new SpeculativeOutcome[invocations.size()];
    this.commands = new ArrayList<>(invocations.size());
    invocations.forEach(invocation -> commands.add(dateCheck.stampRequest(invocation)));
  }

  @Override
  public List<CellRequest> getCommands() {
    return commands;
  }

  @Override
  public StateSnapshot getState() {
    return state.applyFloor(invocations.getFirst().getVersionFloor()).data();
  }

  @Override
  public boolean trySkipCommand() {
    Optional<CommandOutcome> outcome =
        evaluator.findEarlyOutcome(invocations.get(finishedCount), state);
    outcome.ifPresent(this::addOutcome);
    return outcome.isPresent();
  }

  @Override
  public boolean finishCommand(ExecutionResult result) {
    // The executor would attribute the time for a large change to the cell code.
    if (result.isLarge()) {
      addOutcome(new CommandOutcome.Unevaluated(result));
      return false;
    }
    addOutcome(evaluator.evaluateResult(invocations.get(finishedCount), state, result));
    return copiedBytes < MAX_COPIED_BYTES;
  }

  List<SpeculativeOutcome> listOutcomes() {
    return Arrays.asList(Arrays.copyOf(outcomes, finishedCount));
  }

  private void addOutcome(CommandOutcome outcome) {
    int index = finishedCount;
    outcomes[index] = new SpeculativeOutcome(state, outcome);
    finishedCount = index + 1;
    if (outcome instanceof CommandOutcome.Logged logged) {
      copiedBytes += logged.newState().countUnsharedBytes(state);
      state = logged.newState();
    }
  }
}
