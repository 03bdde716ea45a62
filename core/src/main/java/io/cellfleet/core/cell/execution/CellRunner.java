package io.cellfleet.core.cell.execution;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.config.NodeConfig;
import io.cellfleet.core.base.time.ExpiryHorizon;
import io.cellfleet.core.base.time.StoreClock;
import io.cellfleet.core.base.trace.OwnerTimer;
import io.cellfleet.core.cluster.membership.Membership;
import io.cellfleet.core.log.CommitLog;
import io.cellfleet.core.log.RollUpWriter;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.ForwardRequest;
import io.cellfleet.core.proto.ForwardResponse;
import io.cellfleet.core.spi.CellExecutor;
import io.cellfleet.core.storage.restore.RestoreRecordStore;
import io.cellfleet.core.storage.state.CellId;
import java.util.concurrent.CompletableFuture;

/**
 * Admits the attempts that reach a cell's owner, and passes each to the {@link QueryRunner} or the
 * {@link CommandRunner}.
 *
 * <p>Not thread-safe. The node's event loop owns each instance.
 */
public final class CellRunner {
  private final TaskScope scope;
  private final AdmissionControl admission;
  private final QueryRunner queries;
  private final CommandRunner commands;
  private final StaleLockRemover staleLocks;
  private final ReplyWaiters replyWaiters;

  public CellRunner(
      TaskScope scope,
      NodeConfig config,
      CellExecutor executor,
      AdmissionControl admission,
      CellAccess access,
      ResponseGate gate,
      CommitLog commitLog,
      RollUpWriter rollUps,
      ExpiryHorizon horizon,
      StoreClock clock,
      MessageGate messageGate,
      DateCheck dateCheck,
      KeyCheck keyCheck,
      Membership membership,
      WorkNotifier workNotifier,
      ReplyWaiters replyWaiters,
      RestoreRecordStore restoreRecords) {
    this.scope = scope;
    this.admission = admission;
    this.replyWaiters = replyWaiters;
    queries = new QueryRunner(scope, config.nodeId(), executor, access, gate, commitLog, dateCheck);
    var evaluators = new EvaluatorFactory(config, horizon, membership, keyCheck);
    var appender =
        new ChangeAppender(
            new ChangeUploader(scope, config.tuning(), rollUps),
            admission,
            access,
            gate,
            commitLog,
            rollUps,
            messageGate,
            workNotifier);
    var applier =
        new OutcomeApplier(
            scope,
            config.nodeId(),
            executor,
            gate,
            dateCheck,
            evaluators,
            appender,
            this::startInvocation);
    commands = new CommandRunner(scope, executor, access, clock, dateCheck, evaluators, applier);
    staleLocks = new StaleLockRemover(scope, restoreRecords, attempt -> runAttempt(attempt, 0));
  }

  /** Serves an attempt that has waited {@code waitedNanos} for the event loop. */
  public CompletableFuture<ForwardResponse> handleAttempt(
      ForwardRequest attempt, long waitedNanos) {
    return runAttempt(attempt, waitedNanos)
        .thenCompose(response ->
            StaleLockRemover.isRefusedByLock(response)
                ? staleLocks.repeatAttempt(attempt)
                : replyWaiters.handleAnswer(attempt, response));
  }

  private CompletableFuture<ForwardResponse> runAttempt(ForwardRequest attempt, long waitedNanos) {
    CellRequest request = attempt.getRequest();
    var cellId = new CellId(attempt.getCellHash(), request.getType(), request.getId());
    long nowNanos = scope.readNanos();
    var timer = new OwnerTimer(scope, nowNanos - waitedNanos);
    var invocation = new Invocation(cellId, attempt, nowNanos, timer, new CompletableFuture<>());
    if (!admission.admitInvocation(invocation, commands.isQueueFull(cellId))) {
      return invocation.response();
    }
    startInvocation(invocation);
    CompletableFuture<ForwardResponse> response = invocation.response();
    return response.isDone() ? response : response.thenApply(CellRunner::markDelayedRedirect);
  }

  /**
   * Returns whether a running or waiting call holds the cell, so evicting it would free nothing.
   */
  public boolean isBusy(CellId cellId) {
    return commands.hasCommands(cellId) || queries.hasQueries(cellId);
  }

  private void startInvocation(Invocation invocation) {
    if (invocation.request().getCommand()) {
      commands.enqueueCommand(invocation);
    } else {
      queries.startQuery(invocation);
    }
  }

  /** A redirect that is not immediate has waited for the shard's handoff. */
  private static ForwardResponse markDelayedRedirect(ForwardResponse response) {
    return response.hasRedirect() ? response.toBuilder().setMetHandoff(true).build() : response;
  }
}
