package io.cellfleet.core.cell.execution;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.log.CommitLog;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.shard.ownership.ResidentCell;
import io.cellfleet.core.shard.ownership.Shard;
import io.cellfleet.core.spi.CellExecutor;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.CellState;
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
    scope.spawn(access.accessCell(invocation, (shard, cell) -> runQuery(invocation, shard, cell)));
  }

  boolean hasQueries(CellId cellId) {
    return queriedCells.contains(cellId);
  }

  private CompletableFuture<Void> runQuery(Invocation invocation, Shard shard, ResidentCell cell) {
    CellState state = cell.advanceCommittedState(commitLog.getCommittedSequence());
    shard.getRequestRate().countRequest(cell.getId().hash());
    CompletableFuture<ExecutionResult> execution = executeQuery(invocation, state);
    queriedCells.add(invocation.cellId());
    return execution.thenAccept(result -> {
      queriedCells.remove(invocation.cellId());
      if (dateCheck.tryDefer(invocation, result, this::startQuery)) {
        return;
      }
      executor.retainResult(result, invocation.response());
      gate.releaseObservation(
          invocation, 0, invocation.buildResponse(nodeId, result, state.version()));
    });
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
