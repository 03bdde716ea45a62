package io.cellfleet.core.cell.execution;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.CallbackBatcher;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.trace.Stage;
import io.cellfleet.core.log.CommitLog;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.ForwardResponse;
import io.cellfleet.core.proto.RequestStages;
import io.cellfleet.core.shard.ownership.OwnedShards;
import io.cellfleet.core.shard.ownership.ResidentCell;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.lease.OwnershipCheck;
import io.cellfleet.core.storage.state.CellId;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Holds every response that depends on a cell's state until it is safe to send.
 *
 * <p>Invariant: a response leaves only after every record that it could reveal is committed, and
 * after proof that no successor had taken over when the request arrived. For a write, its own
 * commit is that proof. Any other response needs an ownership check that started after the request
 * arrived.
 */
public final class ResponseGate {
  private final CallbackBatcher commits;
  private final CallbackBatcher confirmations;
  private final CommitLog commitLog;
  private final OwnedShards shards;
  private final OwnershipCheck ownershipCheck;
  private final List<Consumer<CellId>> commitListeners = new ArrayList<>();

  public ResponseGate(
      TaskScope scope, CommitLog commitLog, OwnershipCheck ownershipCheck, OwnedShards shards) {
    this.commits = new CallbackBatcher(scope);
    this.confirmations = new CallbackBatcher(scope);
    this.commitLog = commitLog;
    this.shards = shards;
    this.ownershipCheck = ownershipCheck;
  }

  /** Calls {@code listener} for each write once queries see it, and before it is acknowledged. */
  public void addCommitListener(Consumer<CellId> listener) {
    commitListeners.add(listener);
  }

  /** Acknowledges the write that was logged at {@code sequence}. */
  void releaseWrite(
      Invocation invocation, long sequence, ResidentCell cell, ForwardResponse.Builder answer) {
    commits.runAfter(
        awaitDurability(invocation, sequence),
        () -> {
          cell.advanceCommittedState(sequence);
          for (Consumer<CellId> listener : commitListeners) {
            listener.accept(cell.getId());
          }
          sendResponse(
              invocation,
              answer.setRecorded(true),
              invocation.timer().finishWrite(commitLog.getLatestTiming()));
        });
  }

  /** Repeats the reply of an earlier write, found in the state at {@code observedSequence}. */
  void releaseRepeat(Invocation invocation, long observedSequence, ForwardResponse.Builder answer) {
    sendAfterConfirmation(invocation, observedSequence, answer.setRecorded(true));
  }

  /** Answers a request that wrote nothing and saw the state at {@code observedSequence}. */
  void releaseObservation(Invocation invocation, long observedSequence, CellResponse response) {
    sendAfterConfirmation(
        invocation, observedSequence, ForwardResponse.newBuilder().setResponse(response));
  }

  /**
   * Answers {@code invocation} with the error for {@code corruption}. A missing or damaged object
   * is reported only after an ownership check that starts after the failed read, because a
   * successor may have deleted it legitimately. An earlier check of the attempt does not show that.
   */
  void releaseCorruption(Invocation invocation, CorruptObjectException corruption) {
    CellResponse error = CellErrors.buildCorruptionResponse(corruption);
    if (corruption.isUnreadable()) {
      // refuseRequest sets no generation, so the entry node does not take this error as the outcome
      // of earlier attempts of the command.
      invocation.refuseRequest(error);
    } else {
      sendAfter(
          ownershipCheck.confirmOwnership(),
          invocation,
          0,
          ForwardResponse.newBuilder().setResponse(error));
    }
  }

  private void sendAfterConfirmation(
      Invocation invocation, long observedSequence, ForwardResponse.Builder answer) {
    // A date check is also an ownership check that started after the request arrived.
    sendAfter(
        invocation.dateChecked() || invocation.attempt().getSkipsOwnershipCheck()
            ? completedFuture(null)
            : ownershipCheck.confirmOwnership(),
        invocation,
        observedSequence,
        answer);
  }

  private void sendAfter(
      CompletableFuture<Void> confirmation,
      Invocation invocation,
      long observedSequence,
      ForwardResponse.Builder answer) {
    invocation.timer().startStage(Stage.READ_CHECK);
    confirmations.runAfter(
        confirmation,
        () ->
            commits.runAfter(
                awaitDurability(invocation, observedSequence),
                () -> sendResponse(invocation, answer, invocation.timer().finishAttempt())));
  }

  private CompletableFuture<Void> awaitDurability(Invocation invocation, long sequence) {
    CompletableFuture<Void> commit = commitLog.awaitCommit(sequence);
    return shards
        .findPendingMark(invocation.attempt().getCellHash())
        .map(mark -> CompletableFuture.allOf(commit, mark))
        .orElse(commit);
  }

  private static void sendResponse(
      Invocation invocation, ForwardResponse.Builder answer, RequestStages stages) {
    invocation
        .response()
        .complete(
            answer.setGeneration(invocation.attempt().getGeneration()).setStages(stages).build());
  }
}
