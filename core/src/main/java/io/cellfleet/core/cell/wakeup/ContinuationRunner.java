package io.cellfleet.core.cell.wakeup;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.cell.execution.SystemCommands;
import io.cellfleet.core.cell.routing.Router;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.Continuation;
import io.cellfleet.core.proto.FailingWork;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.CellState;
import io.cellfleet.core.storage.state.Continuations;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Routes the command that runs the handler of a ready continuation. That command checks the cell's
 * state itself, so it needs no confirmed read, and can follow an outcome that has not yet
 * committed.
 *
 * <p>Not thread-safe. The node's event loop owns each instance.
 */
public final class ContinuationRunner {
  /** Further ready continuations stay in their cells until a later wakeup. */
  private static final int MAX_RUNNING_COUNT = 4_096;

  private final TaskScope scope;
  private final Router router;
  private final FailingWorkTable failures;
  private final Map<WorkId, CompletableFuture<CellResponse>> runs = new HashMap<>();

  public ContinuationRunner(TaskScope scope, Router router, FailingWorkTable failures) {
    this.scope = scope;
    this.router = router;
    this.failures = failures;
  }

  /** Runs the continuations that {@code change} has made ready. A wakeup retries any that fail. */
  public void runNewlyReady(CellId cell, CellChange change, CellState state) {
    Continuations.streamNewlyReady(change)
        .takeWhile(_ -> hasCapacity())
        .forEach(sequence ->
            scope.spawn(
                runContinuation(cell, Continuations.getReadyContinuation(state.data(), sequence))));
  }

  boolean hasCapacity() {
    return runs.size() < MAX_RUNNING_COUNT;
  }

  /** Shares the command of a run that is still in progress. */
  CompletableFuture<CellResponse> runContinuation(CellId cell, Continuation continuation) {
    var workId = new WorkId(cell, continuation.getSequence());
    CompletableFuture<CellResponse> running = runs.get(workId);
    if (running != null) {
      return running;
    }
    var run = new CompletableFuture<CellResponse>();
    runs.put(workId, run);
    String method = continuation.getMethod();
    scope.spawn(
        router
            .routeRequest(SystemCommands.buildContinuationRun(cell, continuation).build())
            .thenAccept(response -> {
              runs.remove(workId);
              failures.recordResponse(
                  workId,
                  response,
                  () ->
                      FailingWork.newBuilder()
                          .setKind(FailingWork.Kind.CONTINUATION)
                          .setMethod(cell.type() + "." + method));
              run.complete(response);
            }));
    return run;
  }
}
