package io.cellfleet.core.cell.execution;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.config.NodeConfig;
import io.cellfleet.core.base.time.ExpiryHorizon;
import io.cellfleet.core.base.time.StoreClock;
import io.cellfleet.core.base.trace.OwnerTimer;
import io.cellfleet.core.base.trace.Stage;
import io.cellfleet.core.log.CommitLog;
import io.cellfleet.core.log.RollUpWriter;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.proto.ForwardRequest;
import io.cellfleet.core.proto.ForwardResponse;
import io.cellfleet.core.proto.LogRecord;
import io.cellfleet.core.proto.StoredReply;
import io.cellfleet.core.shard.ownership.ResidentCell;
import io.cellfleet.core.shard.ownership.Shard;
import io.cellfleet.core.spi.CellExecutor;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.storage.state.ApplicationState;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.CellState;
import io.cellfleet.core.storage.state.IdempotencyRecords.IdempotencyRecord;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs commands and queries on owned cells.
 *
 * <p>A cell's commands run one at a time on its applied state, and do not wait for each other's
 * commits. Cell code sees an immutable snapshot, and its result takes effect in a single event loop
 * task that appends the record and replaces the state. Until then the result can simply be dropped,
 * which is all that a rollback or a handoff needs.
 */
public final class CellRunner {

  private final TaskScope scope;
  private final NodeConfig config;
  private final CellExecutor executor;
  private final AdmissionControl admission;
  private final CellAccess access;
  private final ResponseGate gate;
  private final CommitLog commitLog;
  private final RollUpWriter rollUps;
  private final ExpiryHorizon horizon;

  private final StoreClock clock;
  private final MessageGate messageGate;
  private final DateCheck dateCheck;
  private final BooleanSupplier hasOlderRevision;

  private final Map<CellId, CommandQueue> commandQueues = new HashMap<>();
  private final Multiset<CellId> queriedCells = HashMultiset.create();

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
      BooleanSupplier hasOlderRevision) {
    this.scope = scope;
    this.config = config;
    this.executor = executor;
    this.admission = admission;
    this.access = access;
    this.gate = gate;
    this.commitLog = commitLog;
    this.rollUps = rollUps;
    this.horizon = horizon;

    this.clock = clock;
    this.messageGate = messageGate;
    this.dateCheck = dateCheck;
    this.hasOlderRevision = hasOlderRevision;
  }

  /** Serves an attempt that has waited {@code waitedNanos} for the event loop. */
  public CompletableFuture<ForwardResponse> handleAttempt(
      ForwardRequest attempt, long waitedNanos) {
    CellRequest request = attempt.getRequest();
    var cellId = new CellId(attempt.getCellHash(), request.getType(), request.getId());
    long nowNanos = scope.readNanos();
    var timer = new OwnerTimer(scope, nowNanos - waitedNanos);
    var invocation = new Invocation(cellId, attempt, nowNanos, timer, new CompletableFuture<>());
    CommandQueue queue = commandQueues.get(cellId);
    if (!admission.admitInvocation(invocation, queue != null && queue.isFull())) {
      return invocation.response();
    }
    startInvocation(invocation, queue);
    CompletableFuture<ForwardResponse> response = invocation.response();
    return response.isDone() ? response : response.thenApply(CellRunner::markDelayedRedirect);
  }

  private void restartInvocation(Invocation invocation) {
    startInvocation(invocation, commandQueues.get(invocation.cellId()));
  }

  private void startInvocation(Invocation invocation, @Nullable CommandQueue queue) {
    if (!invocation.request().getCommand()) {
      scope.spawn(
          access.accessCell(invocation, (shard, cell) -> runQuery(invocation, shard, cell)));
    } else if (queue != null) {
      queue.addCommand(invocation);
    } else {
      var newQueue = new CommandQueue();
      newQueue.addCommand(invocation);
      commandQueues.put(invocation.cellId(), newQueue);
      runQueuedCommands(invocation.cellId(), newQueue);
    }
  }

  /** An attempt that is redirected only after it has waited has waited for a handoff. */
  private static ForwardResponse markDelayedRedirect(ForwardResponse response) {
    return response.hasRedirect() ? response.toBuilder().setMetHandoff(true).build() : response;
  }

  /**
   * Returns whether a running or waiting call holds the cell, so evicting it would free nothing.
   */
  public boolean isBusy(CellId cellId) {
    return commandQueues.containsKey(cellId) || queriedCells.contains(cellId);
  }

  private CompletableFuture<Void> runQuery(Invocation invocation, Shard shard, ResidentCell cell) {
    CellState state = cell.advanceCommittedState(commitLog.getCommittedSequence());
    shard.getRequestRate().countRequest();
    CellRequest request = invocation.request();
    CompletableFuture<ExecutionResult> execution =
        request.getRestore()
            ? scope.compute(
                () -> ApplicationState.countDifferences(state.data(), request.getArgument()))
            : scope.bind(() -> executor.execute(dateCheck.stampRequest(invocation), state.data()));
    queriedCells.add(invocation.cellId());
    return execution.thenAccept(result -> {
      queriedCells.remove(invocation.cellId());
      if (dateCheck.tryDefer(invocation, result, this::restartInvocation)) {
        return;
      }
      executor.retainResult(result, invocation.response());
      gate.releaseObservation(
          invocation, 0, invocation.buildResponse(config.nodeId(), result, state.version()));
    });
  }

  private void runQueuedCommands(CellId cellId, CommandQueue queue) {
    while (queue.getSize() > 0) {
      CompletableFuture<Void> execution =
          access.accessCell(queue.getFirst(), (shard, cell) -> runCommand(queue, shard, cell));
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
    commandQueues.remove(cellId);
  }

  private CompletableFuture<Void> runCommand(CommandQueue queue, Shard shard, ResidentCell cell) {
    shard.getRequestRate().countRequest();
    Invocation invocation = queue.getFirst();
    if (invocation.request().getRestore()) {
      // The sender has waited until the deadlines of earlier restores passed. This node's date may
      // lag behind the one that it saw, and must not admit them after this one.
      clock.advanceTo(
          invocation.attempt().getDeadlineDateSeconds()
              - RequestDeadline.STORE_DATE_TIMEOUT.toSeconds());
    }
    CellState state = cell.getAppliedState();
    long observedSequence = cell.getAppliedSequence();
    return queue
        .executeFirst(state, createEvaluator(), scope, executor, dateCheck)
        .thenCompose(outcome -> applyOutcome(invocation, state, observedSequence, outcome));
  }

  private CommandEvaluator createEvaluator() {
    return new CommandEvaluator(
        config,
        horizon.getDateSeconds(),
        horizon.getRetentionStartSeconds(),
        horizon.getStampSeconds(),
        hasOlderRevision.getAsBoolean());
  }

  private CompletableFuture<Void> applyOutcome(
      Invocation invocation, CellState state, long observedSequence, CommandOutcome outcome) {
    // A record expires by its date, which therefore must not be older than its command's turn.
    long stampSeconds = horizon.getStampSeconds();
    return applyCurrentOutcome(
        invocation,
        state,
        observedSequence,
        switch (outcome) {
          case CommandOutcome.Write write when write.stampSeconds() != stampSeconds ->
              new CommandOutcome.Unevaluated(write.result());
          case CommandOutcome.Renewal renewal when renewal.stampSeconds() != stampSeconds ->
              new CommandOutcome.Repeat(renewal.record());
          default -> outcome;
        });
  }

  private CompletableFuture<Void> applyCurrentOutcome(
      Invocation invocation, CellState state, long observedSequence, CommandOutcome outcome) {
    switch (outcome) {
      case CommandOutcome.Repeat(IdempotencyRecord record) -> {
        if (!invocation.isRepeatOf(record.reply())) {
          // The other command's record may expire before an earlier attempt of this one arrives.
          gate.releaseObservation(invocation, observedSequence, CellErrors.KEY_REUSED);
        } else if (tryRetainReplay(invocation, record.reply())) {
          return answerRepeat(invocation, state, observedSequence, record);
        }
      }
      case CommandOutcome.Renewal renewal -> {
        if (tryRetainReplay(invocation, renewal.record().reply())) {
          return logRenewal(invocation, renewal);
        }
      }
      case CommandOutcome.Refusal(CellResponse response) -> invocation.refuseRequest(response);
      case CommandOutcome.Observation(ExecutionResult result, CellResponse response) -> {
        if (!dateCheck.tryDefer(invocation, result, this::restartInvocation)) {
          executor.retainResult(result, invocation.response());
          gate.releaseObservation(invocation, observedSequence, response);
        }
      }
      case CommandOutcome.Unevaluated(ExecutionResult result) -> {
        return evaluateResult(invocation, state, result)
            .thenCompose(
                evaluated -> applyCurrentOutcome(invocation, state, observedSequence, evaluated));
      }
      case CommandOutcome.Write write -> {
        executor.retainRecordedResult(write.result(), invocation.response());
        return logChange(
            invocation, write, ForwardResponse.newBuilder().setResponse(write.response()));
      }
    }
    return completedFuture(null);
  }

  private CompletableFuture<CommandOutcome> evaluateResult(
      Invocation invocation, CellState state, ExecutionResult result) {
    CommandEvaluator evaluator = createEvaluator();
    if (!result.isLarge()) {
      return completedFuture(evaluator.evaluateResult(invocation, state, result));
    }
    CompletableFuture<CommandOutcome> evaluation =
        scope.compute(() -> evaluator.evaluateResult(invocation, state, result));
    executor.retainResult(result, evaluation);
    return evaluation;
  }

  private CompletableFuture<Void> answerRepeat(
      Invocation invocation, CellState state, long observedSequence, IdempotencyRecord record) {
    if (createEvaluator().evaluateRepeat(invocation, state, record)
        instanceof CommandOutcome.Renewal renewal) {
      return logRenewal(invocation, renewal);
    }
    gate.releaseRepeat(
        invocation, observedSequence, invocation.buildReplay(config.nodeId(), record.reply()));
    return completedFuture(null);
  }

  private CompletableFuture<Void> logRenewal(
      Invocation invocation, CommandOutcome.Renewal renewal) {
    return logChange(
        invocation, renewal, invocation.buildReplay(config.nodeId(), renewal.record().reply()));
  }

  /** Refuses {@code invocation} and returns false if the node has no memory for {@code reply}. */
  private boolean tryRetainReplay(Invocation invocation, StoredReply reply) {
    boolean retained = executor.tryRetainReplay(reply.getBody().size(), invocation.response());
    if (!retained) {
      invocation.refuseRequest(CellErrors.COMMAND_RESULT_DISCARDED);
    }
    return retained;
  }

  private CompletableFuture<Void> logChange(
      Invocation invocation, CommandOutcome.Logged write, ForwardResponse.Builder answer) {
    return admission.admitChange(
        invocation,
        write.change().getSerializedSize(),
        () ->
            prepareRecord(invocation, write.change())
                .thenCompose(record -> appendIfOwned(invocation, write, answer, record)));
  }

  /** The shard may have been frozen while the cell code ran, so access is checked again. */
  private CompletableFuture<Void> appendIfOwned(
      Invocation invocation,
      CommandOutcome.Logged write,
      ForwardResponse.Builder answer,
      LogRecord.Builder record) {
    return access
        .accessCell(
            invocation,
            (shard, cell) -> appendWrite(invocation, write, answer, record, shard, cell))
        .thenRun(() -> {
          if (record.hasReference() && record.getSequence() == 0) {
            rollUps.discardLargeChange(record.getReference());
          }
        });
  }

  private CompletableFuture<Void> appendWrite(
      Invocation invocation,
      CommandOutcome.Logged write,
      ForwardResponse.Builder answer,
      LogRecord.Builder record,
      Shard shard,
      ResidentCell cell) {
    // Under the same generation the state is unchanged: this command is still first in its queue.
    checkState(
        cell.getAppliedState().version() == write.change().getPreviousVersion(),
        "Cell %s changed while a command ran on version=%s",
        cell.getId(),
        write.change().getPreviousVersion());
    if (messageGate.isBlocked(invocation.request())) {
      invocation.refuseRequest(
          CellErrors.buildResponse(
              ErrorKind.OVERLOADED, "messages_paused", "A backup has paused messages"));
      return completedFuture(null);
    }
    long sequence = commitLog.appendRecord(record.setGeneration(shard.getGeneration()));
    admission.retainVersion(sequence, write.newState().countUnsharedBytes(cell.getAppliedState()));
    shard.applyChange(cell, write.newState(), write.change(), sequence);

    gate.releaseWrite(invocation, sequence, cell, answer);
    return completedFuture(null);
  }

  /**
   * A large change is uploaded before it gets a sequence number, so it delays only its own cell.
   */
  private CompletableFuture<LogRecord.Builder> prepareRecord(
      Invocation invocation, CellChange change) {
    if (change.getSerializedSize() <= config.tuning().largeRecordBytes()) {
      return completedFuture(LogRecord.newBuilder().setChange(change));
    }
    invocation.timer().startStage(Stage.UPLOAD);
    return rollUps
        .writeLargeChange(change)
        .thenApply(reference -> LogRecord.newBuilder().setReference(reference));
  }
}
