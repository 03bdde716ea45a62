package io.cellfleet.core.cell.execution;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.time.StoreClock;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.shard.ownership.ResidentCell;
import io.cellfleet.core.shard.ownership.Shard;
import io.cellfleet.core.spi.CellExecutor;
import io.cellfleet.core.storage.state.CellId;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/**
 * Runs each cell's commands in the order of its {@link CommandQueue}.
 *
 * <p>A cell's commands run one at a time on its applied state, and do not wait for each other's
 * commits. Cell code sees an immutable snapshot, and its result takes effect in a single event loop
 * task that appends the record and replaces the state. Until then the result can simply be dropped,
 * which is all that a rollback or a handoff needs.
 *
 * <p>Not thread-safe. The node's event loop owns each instance.
 */
final class CommandRunner {
  private final TaskScope scope;
  private final CellExecutor executor;
  private final CellAccess access;
  private final StoreClock clock;
  private final DateCheck dateCheck;
  private final EvaluatorFactory evaluators;
  private final OutcomeApplier applier;
  private final Map<CellId, CommandQueue> queues = new HashMap<>();

  CommandRunner(
      TaskScope scope,
      CellExecutor executor,
      CellAccess access,
      StoreClock clock,
      DateCheck dateCheck,
      EvaluatorFactory evaluators,
      OutcomeApplier applier) {
    this.scope = scope;
    this.executor = executor;
    this.access = access;
    this.clock = clock;
    this.dateCheck = dateCheck;
    this.evaluators = evaluators;
    this.applier = applier;
  }

  void enqueueCommand(Invocation invocation) {
    CommandQueue queue = queues.get(invocation.cellId());
    if (queue != null) {
      queue.addCommand(invocation);
      return;
    }
    var newQueue = new CommandQueue();
    newQueue.addCommand(invocation);
    queues.put(invocation.cellId(), newQueue);
    runQueuedCommands(invocation.cellId(), newQueue);
  }

  boolean isQueueFull(CellId cellId) {
    CommandQueue queue = queues.get(cellId);
    return queue != null && queue.isFull(scope);
  }

  boolean hasCommands(CellId cellId) {
    return queues.containsKey(cellId);
  }

  private void runQueuedCommands(CellId cellId, CommandQueue queue) {
    while (queue.getSize() > 0) {
      CompletableFuture<Void> execution =
          access.accessCell(queue.getFirst(), (shard, cell) -> runCommand(queue, shard, cell, 0));
      if (execution.state() != Future.State.SUCCESS) {
        scope.spawn(
            execution.thenRun(() -> {
              queue.removeFirst();
              runQueuedCommands(cellId, queue);
            }));
        return;
      }
      queue.removeFirst();
    }
    queues.remove(cellId);
  }

  /** The command stays first in {@code queue} while pages are loaded, so the order is kept. */
  private CompletableFuture<Void> runCommand(
      CommandQueue queue, Shard shard, ResidentCell cell, int loadCount) {
    shard.getRequestRate().countRequest(cell.getId().hash());
    Invocation invocation = queue.getFirst();
    if (invocation.request().getRestore()) {
      RestoreRequests.expireEarlierRestores(invocation, clock);
    }
    if (PageCheck.lacksRequiredPages(invocation.request(), cell.getAppliedState())) {
      return runAfterLoad(queue, shard, cell, Optional.empty(), loadCount);
    }
    return InconsistentCells.recoverWith(
        () -> runTurn(queue, shard, cell, loadCount),
        error -> {
          invocation.refuseRequest(CellResponse.newBuilder().setError(error).build());
          return completedFuture(null);
        });
  }

  private CompletableFuture<Void> runTurn(
      CommandQueue queue, Shard shard, ResidentCell cell, int loadCount) {
    Invocation invocation = queue.getFirst();
    var turn =
        new CommandTurn(
            invocation, queue, shard, cell.getAppliedState(), cell.getAppliedSequence());
    return queue
        .executeFirst(turn.state(), evaluators.createEvaluator(shard), scope, executor, dateCheck)
        .thenCompose(outcome -> {
          Optional<ByteString> missingKey = PageCheck.findMissingKey(outcome, turn.state());
          return missingKey.isEmpty()
              ? applier.applyOutcome(turn, outcome)
              : runAfterLoad(
                  queue,
                  shard,
                  cell,
                  PageCheck.selectPage(missingKey.get(), loadCount, queue.getSize()),
                  loadCount);
        });
  }

  private CompletableFuture<Void> runAfterLoad(
      CommandQueue queue, Shard shard, ResidentCell cell, Optional<ByteString> key, int loadCount) {
    return access.accessAfterPageLoad(
        queue.getFirst(),
        shard,
        cell,
        key,
        (currentShard, currentCell) -> runCommand(queue, currentShard, currentCell, loadCount + 1));
  }
}
