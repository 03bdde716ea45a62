package io.cellfleet.core.cell.execution;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.CellError;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.spi.CellExecutor;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.storage.state.CellState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * The waiting commands of one cell. The first one is running.
 *
 * <p>A round trip to a worker thread takes far longer than a typical command, and would cap a busy
 * cell's rate. So the commands behind the first run in the same trip, each on the state that its
 * predecessors would leave. Cell code is a pure function, so such a result is valid if the
 * command's turn finds the generation and the state that it assumed, and is dropped otherwise.
 */
final class CommandQueue {
  private static final int MAX_BATCH_COMMANDS = 512;
  private static final int MAX_STANDING_COMMANDS = 4_096;

  /** A longer queue is accepted for this time, which covers the backlog that a handoff releases. */
  private static final Duration MAX_BURST_WAIT = Duration.ofMillis(1_500);

  private static final Duration MAX_WAIT = Duration.ofSeconds(3);

  private final Queue<Invocation> invocations = new ArrayDeque<>(2);

  /** The outcomes of a prefix of {@code invocations}. */
  private final Queue<SpeculativeCommands.SpeculativeOutcome> speculativeOutcomes =
      new ArrayDeque<>(1);

  /**
   * The queue wait of the most recently started command, measured from its arrival or from {@link
   * #handlerTimeoutNanos}, whichever is later.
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
  boolean isFull(TaskScope scope) {
    return latestWaitNanos > MAX_WAIT.toNanos()
        || (invocations.size() >= MAX_STANDING_COMMANDS
            && scope.hasElapsed(getFirst().arrivalNanos(), MAX_BURST_WAIT));
  }

  void addCommand(Invocation invocation) {
    invocations.add(invocation);
  }

  Invocation getFirst() {
    return invocations.element();
  }

  void removeFirst() {
    invocations.remove();
    speculativeOutcomes.poll();
  }

  /** Returns {@code firstChange}, of the first command, and the speculative ones that assume it. */
  @SuppressWarnings("ReferenceEquality") // A change that was evaluated again has another state.
  List<CellChange> listChangesFrom(CellChange firstChange) {
    List<CellChange> changes = new ArrayList<>();
    for (SpeculativeCommands.SpeculativeOutcome speculative : speculativeOutcomes) {
      if (speculative.outcome() instanceof CommandOutcome.Write write) {
        changes.add(write.change());
      }
    }
    return !changes.isEmpty() && changes.getFirst() == firstChange ? changes : List.of(firstChange);
  }

  /** Returns the outcome of the first command on {@code state}. */
  @SuppressWarnings("ReferenceEquality") // An equal state only costs another execution.
  CompletableFuture<CommandOutcome> executeFirst(
      CellState state,
      CommandEvaluator evaluator,
      TaskScope scope,
      CellExecutor executor,
      DateCheck dateCheck) {
    Invocation first = getFirst();
    long startNanos = scope.readNanos();
    latestWaitNanos = startNanos - Math.max(first.arrivalNanos(), handlerTimeoutNanos);
    SpeculativeCommands.SpeculativeOutcome speculative = speculativeOutcomes.peek();
    if (speculative != null && speculative.assumedState() == state) {
      return completedFuture(speculative.outcome());
    }
    speculativeOutcomes.clear();
    if (first.request().getRestore() || first.request().hasRestoreStep()) {
      return scope.compute(() -> RestoreRequests.executeCommand(first, state, evaluator));
    }
    if (first.request().hasRefusal()) {
      // Bypass the executor. It keeps state per method name, and a refused request may have any
      // name that a client sent, so that state would grow without limit.
      return completedFuture(evaluator.findEarlyOutcome(first, state).orElseThrow());
    }
    if (SystemCommands.isSystemCommand(first.request())) {
      Optional<CommandOutcome> refusal = evaluator.findEarlyOutcome(first, state);
      if (refusal.isPresent()) {
        return completedFuture(refusal.get());
      }
      return scope
          .bind(() ->
              SystemCommands.execute(
                  dateCheck.stampRequest(first),
                  state.applyFloor(first.getVersionFloor()),
                  executor))
          .thenApply(result -> {
            if (result instanceof ExecutionResult.Failed(CellError error)
                && error.getKind() == ErrorKind.CELL_FAILED
                && scope.hasElapsed(startNanos, MAX_WAIT)) {
              handlerTimeoutNanos = scope.readNanos();
            }
            return new CommandOutcome.Unevaluated(result);
          });
    }
    var commands = new SpeculativeCommands(evaluator, listBatch(), state, dateCheck);
    return scope
        .bind(() -> executor.executeCommands(commands))
        .thenApply(result -> {
          if (!(result instanceof ExecutionResult.Failed)) {
            speculativeOutcomes.addAll(commands.listOutcomes());
          }
          // A repeat gets its reply even if the executor refuses the cell.
          return speculativeOutcomes.isEmpty()
              ? evaluator
                  .findEarlyOutcome(first, state)
                  .orElse(new CommandOutcome.Unevaluated(result))
              : speculativeOutcomes.element().outcome();
        });
  }

  private List<Invocation> listBatch() {
    long generation = getFirst().attempt().getGeneration();
    List<Invocation> batch = new ArrayList<>(Math.min(invocations.size(), MAX_BATCH_COMMANDS));
    for (Invocation invocation : invocations) {
      if (batch.size() == MAX_BATCH_COMMANDS
          || invocation.attempt().getGeneration() != generation
          || invocation.request().getRestore()
          || invocation.request().hasRefusal()
          || SystemCommands.isSystemCommand(invocation.request())) {
        break;
      }
      batch.add(invocation);
    }
    return batch;
  }
}
