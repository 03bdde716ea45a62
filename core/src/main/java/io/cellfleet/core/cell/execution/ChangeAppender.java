package io.cellfleet.core.cell.execution;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.log.CommitLog;
import io.cellfleet.core.log.RollUpWriter;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.proto.ForwardResponse;
import io.cellfleet.core.proto.LogRecord;
import io.cellfleet.core.shard.ownership.ResidentCell;
import io.cellfleet.core.shard.ownership.Shard;
import java.util.concurrent.CompletableFuture;

/**
 * Appends a command's change to the log, and applies it to the cell in the same event loop task.
 *
 * <p>Not thread-safe. The node's event loop owns each instance.
 */
final class ChangeAppender {
  private final ChangeUploader uploader;
  private final AdmissionControl admission;
  private final CellAccess access;
  private final ResponseGate gate;
  private final CommitLog commitLog;
  private final RollUpWriter rollUps;
  private final MessageGate messageGate;
  private final WorkNotifier workNotifier;

  ChangeAppender(
      ChangeUploader uploader,
      AdmissionControl admission,
      CellAccess access,
      ResponseGate gate,
      CommitLog commitLog,
      RollUpWriter rollUps,
      MessageGate messageGate,
      WorkNotifier workNotifier) {
    this.uploader = uploader;
    this.admission = admission;
    this.access = access;
    this.gate = gate;
    this.commitLog = commitLog;
    this.rollUps = rollUps;
    this.messageGate = messageGate;
    this.workNotifier = workNotifier;
  }

  /**
   * Appends the change of {@code write} and sends {@code answer} after its commit, or else refuses
   * or redirects the command of {@code turn}. Completes before the commit.
   */
  CompletableFuture<Void> logChange(
      CommandTurn turn, CommandOutcome.Logged write, ForwardResponse.Builder answer) {
    Invocation invocation = turn.invocation();
    return admission.admitChange(
        invocation,
        write.change().getSerializedSize(),
        () ->
            uploader
                .prepareRecord(turn, write.change())
                .thenCompose(record -> appendIfOwned(invocation, write, answer, record)));
  }

  /** See {@link ChangeUploader#isUploaded}. */
  boolean isUploaded(CellChange change) {
    return uploader.isUploaded(change);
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
            rollUps.discardChange(record.getReference());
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
    // The cell's version cannot have changed: accessCell has checked the shard's generation, and
    // this command is still the first in the cell's queue.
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
    if (shard.hasMergeBacklog()) {
      invocation.refuseRequest(CellErrors.buildOverloadResponse("unmerged layers of one shard"));
      return completedFuture(null);
    }
    record.setRank(shard.assignRank(commitLog.updateEpoch()));
    long sequence = commitLog.appendRecord(record.setGeneration(shard.getGeneration()));
    admission.retainVersion(sequence, write.newState().countUnsharedBytes(cell.getAppliedState()));
    shard.applyChange(cell, write.newState(), write.change(), sequence);

    gate.releaseWrite(invocation, sequence, cell, answer);
    workNotifier.announceChange(cell.getId(), write.change(), write.newState());
    return completedFuture(null);
  }
}
