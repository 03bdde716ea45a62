package io.cellfleet.core.storage.state;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.cellfleet.core.proto.CellError;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.proto.OutboxEntry;
import io.cellfleet.core.proto.RestorePhase;
import io.cellfleet.core.proto.RestoreProgress;
import io.cellfleet.core.proto.RestoreReply;
import io.cellfleet.core.proto.RestoreStep;
import io.cellfleet.core.spi.ExecutionResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The steps by which a restore locks, replaces and unlocks one cell.
 *
 * <p>Invariant: a cell's restore number never decreases, and under one number the cell passes each
 * phase at most once. A repeated or delayed step therefore cannot undo a later write. Thread-safe.
 */
public final class RestoreSteps {
  /** The answer of a locked cell to every request that is not a restore step. */
  public static final CellError CELL_RESTORING =
      buildError(
          ErrorKind.UNAVAILABLE,
          "cell_restoring",
          "A restore has locked the cell. If it was interrupted, 'cellfleet status' shows how to"
              + " end it");

  private RestoreSteps() {}

  public static boolean isLocked(Table data) {
    return readProgress(data).getPhase() != RestorePhase.RESTORE_UNLOCKED;
  }

  /** Returns whether any restore has ever locked the cell. */
  public static boolean hasProgress(Table data) {
    return readProgress(data).getNumber() > 0;
  }

  /** Returns the version that a restore has most recently overwritten with other keys, or 0. */
  public static long readReplacedVersion(Table data) {
    return readProgress(data).getReplacedVersion();
  }

  /** {@code run} is the new application state, which only a replacement has. */
  public static ExecutionResult executeStep(RestoreStep step, ByteString run, CellState state) {
    RestoreProgress progress = readProgress(state.data());
    try {
      return switch (step.getPhase()) {
        case RESTORE_LOCKED -> lockCell(step, progress, state.data());
        case RESTORE_REPLACED -> replaceCell(step, run, progress, state);
        case RESTORE_UNLOCKED -> unlockCell(step, progress, state.data());
        case UNRECOGNIZED ->
            new ExecutionResult.Failed(
                buildError(
                    ErrorKind.INVALID_ARGUMENT,
                    "invalid_argument",
                    "The restore step has the unknown phase=" + step.getPhaseValue()));
      };
    } catch (InvalidProtocolBufferException failure) {
      return new ExecutionResult.Failed(
          buildError(
              ErrorKind.INVALID_ARGUMENT,
              "invalid_argument",
              "A message to send again is malformed: " + failure.getMessage()));
    }
  }

  private static ExecutionResult lockCell(RestoreStep step, RestoreProgress progress, Table data) {
    Transaction transaction = openTransaction(data);
    if (progress.getNumber() < step.getNumber()) {
      writeProgress(transaction, step, 0, progress.getReplacedVersion());
    } else if (!isInPhase(progress, step.getNumber(), RestorePhase.RESTORE_LOCKED)) {
      return refuseStep(step, progress);
    }
    RestoreReply.Builder reply =
        RestoreReply.newBuilder()
            .setHasFinishedMessages(Outbox.hasFinishedMessages(data))
            .setTaskCount((int) Tasks.streamTasks(data).count())
            .setMessageBalance(MessageBalance.readBalance(data));
    MessageBalance.streamReceiptHashes(data).forEach(reply::addReceiptHashes);
    Outbox.streamEntries(data)
        .forEach(entry -> reply.addOutboxEntries(entry.toBuilder().clearArgument()));
    return new ExecutionResult.Returned(reply.build().toByteString(), transaction.takeMutations());
  }

  private static ExecutionResult replaceCell(
      RestoreStep step, ByteString run, RestoreProgress progress, CellState state)
      throws InvalidProtocolBufferException {
    if (isInPhase(progress, step.getNumber(), RestorePhase.RESTORE_REPLACED)) {
      return new ExecutionResult.Returned(encodeReply(progress.getChangedKeyCount()), Map.of());
    }
    if (!isInPhase(progress, step.getNumber(), RestorePhase.RESTORE_LOCKED)) {
      return refuseStep(step, progress);
    }
    ExecutionResult result = ApplicationState.computeReplacement(state.data(), run);
    if (!(result instanceof ExecutionResult.Returned replacement)) {
      return result;
    }
    long changedKeyCount = ApplicationState.parseDifferenceCount(replacement.body());
    Transaction transaction = openTransaction(state.data());
    writeProgress(
        transaction,
        step,
        changedKeyCount,
        changedKeyCount > 0 ? state.version() : progress.getReplacedVersion());
    step.getCancelledOutboxKeysList().forEach(key -> Outbox.markDelivered(transaction, key));
    // The receipt rejects a delivery that is still in the network.
    for (String messageKey : step.getCancelledMessageKeysList()) {
      if (!Inbox.isReceived(state, messageKey)) {
        Inbox.addReceipt(transaction, messageKey);
      }
    }
    if (step.hasMessageBalance()) {
      MessageBalance.writeBalance(transaction, step.getMessageBalance());
    }
    List<OutboxEntry> resentMessages = new ArrayList<>();
    for (ByteString message : step.getResentMessagesList()) {
      resentMessages.add(OutboxEntry.parseFrom(message));
    }
    PendingWork.restoreWork(transaction, state.data(), step.getWork(), resentMessages);
    // The transaction's keys are sorted, and all precede those of the application state.
    return new ExecutionResult.Returned(
        encodeReply(changedKeyCount),
        new EncodedMutations(
            Iterables.concat(
                transaction.takeMutations().entrySet(), replacement.mutations().entrySet())));
  }

  private static ExecutionResult unlockCell(
      RestoreStep step, RestoreProgress progress, Table data) {
    Transaction transaction = openTransaction(data);
    if (progress.getPhase() != RestorePhase.RESTORE_UNLOCKED
        && progress.getNumber() <= step.getNumber()) {
      writeProgress(transaction, step, 0, progress.getReplacedVersion());
    }
    return new ExecutionResult.Returned(ByteString.EMPTY, transaction.takeMutations());
  }

  private static boolean isInPhase(RestoreProgress progress, long number, RestorePhase phase) {
    return progress.getNumber() == number && progress.getPhase() == phase;
  }

  private static RestoreProgress readProgress(Table data) {
    ByteString value = data.get(SystemKeys.RESTORE_PROGRESS);
    return value == null
        ? RestoreProgress.getDefaultInstance()
        : SystemKeys.parseValue(value, RestoreProgress.parser());
  }

  private static void writeProgress(
      Transaction transaction, RestoreStep step, long changedKeyCount, long replacedVersion) {
    transaction.writeKey(
        SystemKeys.RESTORE_PROGRESS,
        RestoreProgress.newBuilder()
            .setNumber(step.getNumber())
            .setPhase(step.getPhase())
            .setChangedKeyCount(changedKeyCount)
            .setReplacedVersion(replacedVersion)
            .build()
            .toByteString());
  }

  private static Transaction openTransaction(Table data) {
    var transaction = new Transaction(data);
    transaction.allowWrites();
    // The request and the cell bound a step, and a locked cell could not reduce its messages.
    transaction.removeSizeLimit();
    return transaction;
  }

  private static ByteString encodeReply(long changedKeyCount) {
    return RestoreReply.newBuilder().setChangedKeyCount(changedKeyCount).build().toByteString();
  }

  private static ExecutionResult refuseStep(RestoreStep step, RestoreProgress progress) {
    return new ExecutionResult.Failed(
        buildError(
            ErrorKind.INVALID_ARGUMENT,
            "restore_superseded",
            ("The restore was aborted, or another run has taken it over: the step has number=%d and"
                    + " phase=%s, and the cell has number=%d and phase=%s")
                .formatted(
                    step.getNumber(), step.getPhase(), progress.getNumber(), progress.getPhase())));
  }

  private static CellError buildError(ErrorKind kind, String code, String detail) {
    return CellError.newBuilder().setKind(kind).setCode(code).setDetail(detail).build();
  }
}
