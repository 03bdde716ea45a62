package io.cellfleet.core.storage.state;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.Continuation;
import io.cellfleet.core.proto.ContinuationWithOutcomes;
import io.cellfleet.core.proto.OutboxEntry;
import io.cellfleet.core.proto.OutcomeTarget;
import io.cellfleet.core.proto.RestoredWork;
import io.cellfleet.core.proto.StoredTask;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** Treats a cell's messages, continuations and tasks together. They share one sequence. */
public final class PendingWork {
  /**
   * The reply to the discard of a message until its receiver has a receipt for it. A delivery from
   * before the discard can still run its method.
   */
  public static final ByteString AWAITS_RECEIPT =
      ByteString.copyFromUtf8("{\"awaitsReceipt\":true}");

  private static final ByteString DISCARDED = ByteString.copyFromUtf8("{}");

  private PendingWork() {}

  /** Returns the size that counts towards the limit of the outbox. */
  public static long countBytes(Table data) {
    return Outbox.countBytes(data)
        + data.countBytes(SystemKeys.CONTINUATION_PREFIX, SystemKeys.RESTORE_PROGRESS)
        + Continuations.countReservedBytes(data);
  }

  public static boolean hasContinuationsOrTasks(Table data) {
    return data.countBytes(SystemKeys.CONTINUATION_PREFIX, SystemKeys.RESTORE_PROGRESS) > 0;
  }

  /** Returns false if {@code change}, which leads to {@code state}, cannot have added a message. */
  public static boolean addsMessage(CellChange change, CellState state) {
    return Outbox.countBytes(state.data()) > 0
        && !SystemKeys.listWrittenKeys(change, SystemKeys.OUTBOX_SEQUENCE).isEmpty();
  }

  /** Returns the {@link CellState#wakeupDateSeconds} of a cell with {@code data}. */
  static long computeWakeupDate(Table data) {
    long otherSeconds = computeWakeupDateWithoutTasks(data);
    long taskSeconds = Tasks.findNextDateSeconds(data, 0);
    return taskSeconds == Long.MAX_VALUE || (otherSeconds > 0 && otherSeconds < taskSeconds)
        ? otherSeconds
        : taskSeconds;
  }

  /** Returns when an alarm, message or continuation of {@code data} is next due, or 0. */
  public static long computeWakeupDateWithoutTasks(Table data) {
    return Outbox.countBytes(data) > 0 || Continuations.hasReady(data)
        ? CellState.IMMEDIATE_WAKEUP
        : Alarms.getEarliestDateSeconds(data);
  }

  /**
   * Discards the work with {@code sequence}. Returns the reply's body, which is empty if no such
   * work is pending.
   */
  public static ByteString discardWork(Transaction transaction, Table data, long sequence) {
    Optional<StoredTask> task = Tasks.findTask(data, sequence);
    if (task.isPresent()) {
      Tasks.finishTask(
          transaction,
          task.get(),
          Continuations.createFailure("discarded", "An operator has discarded the task"));
      return DISCARDED;
    }
    Optional<Continuation> continuation = Continuations.findContinuation(data, sequence);
    if (continuation.isPresent()) {
      Continuations.discardContinuation(
          transaction, Continuations.readOutcomes(data, continuation.get()));
      return DISCARDED;
    }
    Optional<OutboxEntry> message = Outbox.findUndelivered(data, sequence);
    message
        .filter(entry -> !entry.getDiscarded())
        .ifPresent(entry ->
            Outbox.writeEntry(
                transaction, entry.toBuilder().clearArgument().setDiscarded(true).build()));
    return message.isPresent() ? AWAITS_RECEIPT : ByteString.EMPTY;
  }

  /**
   * Replaces the continuations and tasks of {@code data} by {@code work}, and adds {@code
   * resentMessages}. All get new sequence numbers, so no late step of the replaced work applies.
   */
  static void restoreWork(
      Transaction transaction, Table data, RestoredWork work, List<OutboxEntry> resentMessages) {
    Tasks.streamTasks(data).forEach(task -> Tasks.deleteTask(transaction, task));
    Continuations.streamContinuations(data)
        .forEach(continuation -> Continuations.discardContinuation(transaction, continuation));

    Map<Long, Long> newSequences = new HashMap<>();
    for (ContinuationWithOutcomes restored : work.getContinuationsList()) {
      // The reply's key has been answered since the backup, or its reply has just been discarded.
      newSequences.put(
          restored.getContinuation().getSequence(),
          Continuations.addContinuation(
              transaction,
              restored.getContinuation().toBuilder().clearReply(),
              restored.getOutcomesList()));
    }
    // No continuation has the sequence number 0, so the outcome for such a target is dropped.
    UnaryOperator<OutcomeTarget> mapTarget =
        target ->
            Continuations.createTarget(
                newSequences.getOrDefault(target.getContinuationSequence(), 0L), target.getIndex());
    for (StoredTask task : work.getTasksList()) {
      Tasks.addTask(transaction, task.toBuilder().setTarget(mapTarget.apply(task.getTarget())));
    }
    for (OutboxEntry message : resentMessages) {
      OutboxEntry.Builder resent = message.toBuilder();
      Outbox.addMessage(
          transaction,
          message.hasTarget() ? resent.setTarget(mapTarget.apply(message.getTarget())) : resent);
    }
  }
}
