package io.cellfleet.core.cell;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.cellfleet.core.async.TaskScope;
import io.cellfleet.core.config.NodeConfig;
import io.cellfleet.core.log.CommitLog;
import io.cellfleet.core.log.RollUpWriter;
import io.cellfleet.core.ownership.ResidentCell;
import io.cellfleet.core.ownership.Shard;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.CellError;
import io.cellfleet.core.proto.CellReply;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.proto.ForwardRequest;
import io.cellfleet.core.proto.ForwardResponse;
import io.cellfleet.core.proto.LogRecord;
import io.cellfleet.core.proto.StoredReply;
import io.cellfleet.core.spi.CellExecutor;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.state.CellId;
import io.cellfleet.core.state.CellLimits;
import io.cellfleet.core.state.CellState;
import io.cellfleet.core.state.IdempotencyRecords;
import io.cellfleet.core.time.ExpiryHorizon;
import io.cellfleet.core.time.StoreClock;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Runs commands and queries on owned cells.
 *
 * <p>A cell's commands run one at a time on its applied state, and do not wait for each other's
 * commits. Cell code sees an immutable snapshot, and its result takes effect in a single event loop
 * task that appends the record and replaces the state. Until then the result can simply be dropped,
 * which is all that a rollback or a handoff needs.
 *
 * <p>A client's command that returns or rejects is logged even if it wrote nothing, because only
 * its idempotency record stops a delayed attempt from running on a later state.
 */
public final class CellRunner {
  /** The result of a command that is not yet in the log. */
  private record PendingWrite(
      Invocation invocation,
      ExecutionResult.Answered result,
      long previousVersion,
      CellChange change,
      CellState newState) {}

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
  private final BooleanSupplier hasOlderRevision;

  private final Map<CellId, CommandQueue> commandQueues = new HashMap<>();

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
    this.hasOlderRevision = hasOlderRevision;
  }

  public CompletableFuture<ForwardResponse> handleAttempt(ForwardRequest attempt) {
    CellRequest request = attempt.getRequest();
    var cellId = new CellId(attempt.getCellHash(), request.getType(), request.getId());
    var invocation = new Invocation(cellId, attempt, scope.readNanos(), new CompletableFuture<>());
    CommandQueue queue = commandQueues.get(cellId);
    if (!admission.admitInvocation(invocation, queue != null && queue.isFull())) {
      return invocation.response();
    }
    if (!request.getCommand()) {
      scope.spawn(
          access.accessCell(invocation, (shard, cell) -> runQuery(invocation, shard, cell)));
    } else if (queue != null) {
      queue.addCommand(invocation);
    } else {
      var newQueue = new CommandQueue();
      newQueue.addCommand(invocation);
      commandQueues.put(cellId, newQueue);
      runQueuedCommands(cellId, newQueue);
    }
    CompletableFuture<ForwardResponse> response = invocation.response();
    return response.isDone() ? response : response.thenApply(CellRunner::markDelayedRedirect);
  }

  /** An attempt that is redirected only after it has waited has waited for a handoff. */
  private static ForwardResponse markDelayedRedirect(ForwardResponse response) {
    return response.hasRedirect() ? response.toBuilder().setMetHandoff(true).build() : response;
  }

  /** Returns whether the cell has a command running or waiting. */
  public boolean isBusy(CellId cellId) {
    return commandQueues.containsKey(cellId);
  }

  private CompletableFuture<Void> runQuery(Invocation invocation, Shard shard, ResidentCell cell) {
    CellState state = cell.advanceCommittedState(commitLog.getCommittedSequence());
    shard.getRequestRate().countRequest();
    return scope
        .bind(() -> executor.execute(clock.stampRequest(invocation.request()), state.data()))
        .thenAccept(result -> {
          executor.retainResult(result, invocation.response());
          gate.releaseObservation(
              invocation, 0, buildResponse(invocation, result, state.version()));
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
    CellState state = cell.getAppliedState().expireReplies(horizon.getDateSeconds());
    long observedSequence = cell.getAppliedSequence();
    Optional<StoredReply> earlierReply = IdempotencyRecords.findReply(state, invocation.request());
    if (earlierReply.isPresent() && !SystemCommands.isSystemCommand(invocation.request())) {
      answerRepeat(invocation, observedSequence, earlierReply.get());
      return completedFuture(null);
    }
    if (state.replies().getEncodedBytes() >= config.getMaxReplyBytes()) {
      invocation.refuse(CellErrors.buildOverloadResponse("idempotency records for this cell"));
      return completedFuture(null);
    }
    return queue
        .executeFirst(state, scope, executor, clock)
        .thenCompose(result -> {
          executor.retainResult(result, invocation.response());
          if (result instanceof ExecutionResult.Answered answered
              && needsRecord(invocation, answered)) {
            return applyWrite(invocation, state, observedSequence, answered);
          }
          gate.releaseObservation(
              invocation, observedSequence, buildResponse(invocation, result, state.version()));
          return completedFuture(null);
        });
  }

  private boolean needsRecord(Invocation invocation, ExecutionResult.Answered result) {
    if (!result.mutations().isEmpty()) {
      return true;
    }
    // A system command checks the state for its own repeats, and its record would count as a
    // receipt.
    if (invocation.attempt().getSoleAttempt()
        || SystemCommands.isSystemCommand(invocation.request())) {
      return false;
    }
    // An owner of the older revision ignores a recorded rejection, which would thus not be final.
    return result instanceof ExecutionResult.Returned || !hasOlderRevision.getAsBoolean();
  }

  private void answerRepeat(Invocation invocation, long observedSequence, StoredReply reply) {
    if (!executor.tryRetainReplay(reply.getBody().size(), invocation.response())) {
      invocation.refuse(CellErrors.COMMAND_RESULT_DISCARDED);
      return;
    }
    CellResponse response =
        reply.getFingerprint() == IdempotencyRecords.computeFingerprint(invocation.request())
            ? CellResponse.newBuilder()
                .setReply(
                    buildReply(invocation, reply.getRejected(), reply.getBody(), reply.getVersion())
                        .setRecorded(true)
                        .setReplayed(true))
                .build()
            : CellErrors.buildResponse(
                ErrorKind.KEY_REUSED,
                "idempotency_key_reused",
                "The Idempotency-Key was already used on this cell with another method or body");
    gate.releaseRepeat(invocation, observedSequence, response);
  }

  private CompletableFuture<Void> applyWrite(
      Invocation invocation,
      CellState state,
      long observedSequence,
      ExecutionResult.Answered result) {
    long stampSeconds = horizon.getStampSeconds();
    Supplier<PendingWrite> buildWrite =
        () -> {
          CellChange change =
              state.createChange(invocation.cellId(), invocation.request(), result, stampSeconds);
          return new PendingWrite(
              invocation, result, state.version(), change, state.applyChange(change));
        };
    return (result.isLarge() ? scope.compute(buildWrite) : completedFuture(buildWrite.get()))
        .thenCompose(write -> appendIfWithinLimits(write, state, observedSequence));
  }

  private CompletableFuture<Void> appendIfWithinLimits(
      PendingWrite write, CellState state, long observedSequence) {
    Optional<CellError> violation =
        CellLimits.findViolation(
            config.tuning(), write.invocation().request(), state.data(), write.newState().data());
    if (violation.isPresent()) {
      gate.releaseObservation(
          write.invocation(),
          observedSequence,
          CellResponse.newBuilder().setError(violation.get()).build());
      return completedFuture(null);
    }
    return admission.admitChange(
        write.invocation(),
        write.change().getSerializedSize(),
        () -> prepareRecord(write.change()).thenCompose(record -> appendIfOwned(write, record)));
  }

  /** The shard may have been frozen while the cell code ran, so access is checked again. */
  private CompletableFuture<Void> appendIfOwned(PendingWrite write, LogRecord.Builder record) {
    return access
        .accessCell(write.invocation(), (shard, cell) -> appendWrite(write, record, shard, cell))
        .thenRun(() -> {
          if (record.hasReference() && record.getSequence() == 0) {
            rollUps.discardLargeChange(record.getReference());
          }
        });
  }

  private CompletableFuture<Void> appendWrite(
      PendingWrite write, LogRecord.Builder record, Shard shard, ResidentCell cell) {
    // Under the same generation the state is unchanged: this command is still first in its queue.
    checkState(
        cell.getAppliedState().version() == write.previousVersion(),
        "Cell %s changed while a command ran on version=%s",
        cell.getId(),
        write.previousVersion());
    long sequence = commitLog.appendRecord(record.setGeneration(shard.getGeneration()));
    shard.applyChange(cell, write.newState(), write.change(), sequence);
    CellResponse response =
        CellResponse.newBuilder()
            .setReply(
                buildReply(write.invocation(), write.result(), write.newState().version())
                    .setRecorded(true))
            .build();
    gate.releaseWrite(write.invocation(), sequence, cell, response);
    return completedFuture(null);
  }

  /**
   * A large change is uploaded before it gets a sequence number, so it delays only its own cell.
   */
  private CompletableFuture<LogRecord.Builder> prepareRecord(CellChange change) {
    return change.getSerializedSize() <= config.tuning().largeRecordBytes()
        ? completedFuture(LogRecord.newBuilder().setChange(change))
        : rollUps
            .writeLargeChange(change)
            .thenApply(reference -> LogRecord.newBuilder().setReference(reference));
  }

  private CellResponse buildResponse(Invocation invocation, ExecutionResult result, long version) {
    return switch (result) {
      case ExecutionResult.Answered answered ->
          CellResponse.newBuilder().setReply(buildReply(invocation, answered, version)).build();
      case ExecutionResult.Failed(CellError error) ->
          CellResponse.newBuilder().setError(error).build();
    };
  }

  private CellReply.Builder buildReply(
      Invocation invocation, ExecutionResult.Answered result, long version) {
    return buildReply(
        invocation, result instanceof ExecutionResult.Rejected, result.body(), version);
  }

  private CellReply.Builder buildReply(
      Invocation invocation, boolean rejected, ByteString body, long version) {
    return CellReply.newBuilder()
        .setRejected(rejected)
        .setBody(body)
        .setVersion(version)
        .setGeneration(invocation.attempt().getGeneration())
        .setOwnerNodeId(config.nodeId());
  }
}
