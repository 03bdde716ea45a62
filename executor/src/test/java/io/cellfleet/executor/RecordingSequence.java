package io.cellfleet.executor;

import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.spi.CommandSequence;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.spi.StateSnapshot;
import io.cellfleet.core.storage.state.CellState;
import io.cellfleet.core.storage.state.Table;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;

/** Commands on an empty cell. One that repeats an earlier one's idempotency key is skipped. */
final class RecordingSequence implements CommandSequence {
  private final List<CellRequest> commands;
  private final List<ExecutionResult> results = new CopyOnWriteArrayList<>();
  private final Set<String> idempotencyKeys = new HashSet<>();
  private Table state = CellState.EMPTY.data();

  RecordingSequence(List<CellRequest> commands) {
    this.commands = commands;
  }

  @Override
  public List<CellRequest> getCommands() {
    return commands;
  }

  @Override
  public StateSnapshot getState() {
    return state;
  }

  @Override
  public boolean trySkipCommand() {
    String key = commands.get(results.size()).getIdempotencyKey();
    return !key.isEmpty() && !idempotencyKeys.add(key) && results.add(SKIPPED);
  }

  @Override
  public boolean finishCommand(ExecutionResult result) {
    state = state.applyResult(result);
    return results.add(result);
  }

  List<ExecutionResult> listResults(ExecutionResult firstResult) {
    return firstResult instanceof ExecutionResult.Failed || results.isEmpty()
        ? List.of(firstResult)
        : List.copyOf(results);
  }
}
