package io.cellfleet.core.cell.execution;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.log.CommitLog;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.shard.ownership.ResidentCell;
import io.cellfleet.core.shard.ownership.Shard;
import io.cellfleet.core.spi.CellExecutor;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.CellState;
import io.cellfleet.core.storage.state.PageMisses;
import io.cellfleet.core.storage.state.RestoreSteps;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Runs queries on a cell's committed state, concurrently with each other and with its commands.
 *
 * <p>Not thread-safe. The node's event loop owns each instance.
 */
final class QueryRunner {
  private final TaskScope scope;
  private final String nodeId;
  private final CellExecutor executor;
  private final CellAccess access;
  private final ResponseGate gate;
  private final CommitLog commitLog;
  private final DateCheck dateCheck;
  private final Multiset<CellId> queriedCells = HashMultiset.create();

  QueryRunner(
      TaskScope scope,
      String nodeId,
      CellExecutor executor,
      CellAccess access,
      ResponseGate gate,
      CommitLog commitLog,
      DateCheck dateCheck) {
    this.scope = scope;
    this.nodeId = nodeId;
    this.executor = executor;
    this.access = access;
    this.gate = gate;
    this.commitLog = commitLog;
    this.dateCheck = dateCheck;
  }

  void startQuery(Invocation invocation) {
    scope.spawn(
        access.accessCell(invocation, (shard, cell) -> runQuery(invocation, shard, cell, 0)));
  }

  boolean hasQueries(CellId cellId) {
    return queriedCells.contains(cellId);
  }

  private CompletableFuture<Void> runQuery(
      Invocation invocation, Shard shard, ResidentCell cell, int loadCount) {
    CellState state = cell.advanceCommittedState(commitLog.getCommittedSequence());
    shard.getRequestRate().countRequest(cell.getId().hash());
    if (PageCheck.lacksRequiredPages(invocation.request(), state)) {
      return runAfterLoad(invocation, shard, cell, Optional.empty(), loadCount);
    }
    CompletableFuture<ExecutionResult> execution =
        InconsistentCells.recoverWith(
            () -> executeQuery(invocation, state),
            error -> completedFuture(new ExecutionResult.Failed(error)));
    queriedCells.add(invocation.cellId());
    return execution.thenCompose(result -> {
      queriedCells.remove(invocation.cellId());
      Optional<ByteString> missingKey = PageMisses.findMissingKey(result);
      if (missingKey.isPresent()) {
        return runAfterLoad(
            invocation,
            shard,
            cell,
            PageCheck.selectPage(missingKey.get(), loadCount, /* waitingCount= */ 0),
            loadCount);
      }
      if (!dateCheck.tryDefer(invocation, result, this::startQuery)) {
        executor.retainResult(result, invocation.response());
        gate.releaseObservation(
            invocation, 0, invocation.buildResponse(nodeId, result, state.version()));
      }
      return completedFuture(null);
    });
  }

  private CompletableFuture<Void> runAfterLoad(
      Invocation invocation,
      Shard shard,
      ResidentCell cell,
      Optional<ByteString> key,
      int loadCount) {
    return access.accessAfterPageLoad(
        invocation,
        shard,
        cell,
        key,
        (currentShard, currentCell) ->
            runQuery(invocation, currentShard, currentCell, loadCount + 1));
  }

  private CompletableFuture<ExecutionResult> executeQuery(Invocation invocation, CellState state) {
    CellRequest request = invocation.request();
    if (request.getRestore() && !request.hasInspection()) {
      return scope.compute(() -> RestoreRequests.executeQuery(invocation, state));
    }
    if (RestoreSteps.isLocked(state.data())) {
      return completedFuture(new ExecutionResult.Failed(RestoreSteps.CELL_RESTORING));
    }
    if (request.hasInspection()) {
      return scope.compute(() -> executor.inspectState(request.getInspection(), state.data()));
    }
    Optional<ExecutionResult> failure = PreconditionCheck.findFailure(request, state);
    if (failure.isPresent()) {
      return completedFuture(failure.get());
    }
    return scope.bind(() -> executor.execute(dateCheck.stampRequest(invocation), state.data()));
  }
}
