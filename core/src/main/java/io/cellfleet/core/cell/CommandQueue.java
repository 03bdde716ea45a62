package io.cellfleet.core.cell;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.async.TaskScope;
import io.cellfleet.core.proto.CellError;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.spi.CellExecutor;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.state.CellState;
import io.cellfleet.core.time.StoreClock;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * The waiting commands of one cell. The first one is running.
 *
 * <p>A round trip to a worker thread takes far longer than a typical command, and would cap a busy
 * cell's rate. So the commands behind the first run in the same trip, each on the state that its
 * predecessors would leave. Cell code is a pure function, so such a result is valid if the
 * command's turn finds the generation and the version that it assumed, and is dropped otherwise.
 */
final class CommandQueue {
  private static final int MAX_BATCH_COMMANDS = 128;
  private static final int MAX_COMMANDS = 4_096;
  private static final Duration MAX_WAIT = Duration.ofSeconds(3);

  private record SpeculativeResult(long version, ExecutionResult result) {}

  private final Queue<Invocation> invocations = new ArrayDeque<>(2);

  /** The results of a prefix of {@code invocations}. */
  private final Queue<SpeculativeResult> speculativeResults = new ArrayDeque<>(0);

  /**
   * How long the latest command to start had waited, since {@link #handlerTimeoutNanos} at most.
   */
  private long latestWaitNanos;

  /**
   * When a handler last failed after more than {@link #MAX_WAIT}. The executor quarantines it, so
   * the wait behind it does not predict the wait of further commands.
   */
  private long handlerTimeoutNanos;

  int getSize() {
    return invocations.size();
  }

  /**
   * Returns whether a further command would probably expire in the queue, with an unknown outcome
   * for its client.
   */
  boolean isFull() {
    return invocations.size() >= MAX_COMMANDS || latestWaitNanos > MAX_WAIT.toNanos();
  }

  void addCommand(Invocation invocation) {
    invocations.add(invocation);
  }

  Invocation getFirst() {
    return invocations.element();
  }

  void removeFirst() {
    invocations.remove();
    speculativeResults.poll();
  }

  /** Returns the result of the first command on {@code state}. */
  CompletableFuture<ExecutionResult> executeFirst(
      CellState state, TaskScope scope, CellExecutor executor, StoreClock clock) {
    long startNanos = scope.readNanos();
    latestWaitNanos = startNanos - Math.max(getFirst().arrivalNanos(), handlerTimeoutNanos);
    SpeculativeResult speculative = speculativeResults.peek();
    if (speculative != null && speculative.version() == state.version()) {
      return completedFuture(speculative.result());
    }
    speculativeResults.clear();
    if (SystemCommands.isSystemCommand(getFirst().request())) {
      return scope
          .bind(() ->
              SystemCommands.execute(clock.stampRequest(getFirst().request()), state, executor))
          .thenApply(result -> {
            if (result instanceof ExecutionResult.Failed(CellError error)
                && error.getKind() == ErrorKind.CELL_FAILED
                && scope.hasElapsed(startNanos, MAX_WAIT)) {
              handlerTimeoutNanos = scope.readNanos();
            }
            return result;
          });
    }
    long generation = getFirst().attempt().getGeneration();
    List<CellRequest> commands = new ArrayList<>();
    for (Invocation invocation : invocations) {
      if (commands.size() == MAX_BATCH_COMMANDS
          || invocation.attempt().getGeneration() != generation
          || SystemCommands.isSystemCommand(invocation.request())) {
        break;
      }
      commands.add(clock.stampRequest(invocation.request()));
    }
    return scope
        .bind(() -> executor.executeCommands(commands, state.data()))
        .thenApply(results -> {
          long version = state.version();
          for (ExecutionResult result : results) {
            speculativeResults.add(new SpeculativeResult(version, result));
            version += result.mutations().isEmpty() ? 0 : 1;
          }
          return results.getFirst();
        });
  }
}
