package io.cellfleet.core.storage.state;

import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.ContinuationWithOutcomes;
import io.cellfleet.core.proto.OutboxEntry;
import io.cellfleet.core.proto.OutcomeTarget;
import io.cellfleet.core.proto.RestoredWork;
import io.cellfleet.core.proto.StoredTask;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/** Treats a cell's messages, continuations and tasks together. They share one sequence. */
public final class PendingWork {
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

  /** Returns whether {@code data} still has to deliver, run or complete {@code sequence}. */
  public static boolean isPending(Table data, long sequence) {
    return Tasks.findTask(data, sequence).isPresent()
        || Continuations.findContinuation(data, sequence).isPresent()
        || Outbox.findUndelivered(data, sequence).isPresent();
  }

  /** Discards the work with {@code sequence}, and returns whether it was pending. */
  public static boolean discardWork(Transaction transaction, Table data, long sequence) {
    Tasks.findTask(data, sequence)
        .ifPresent(task ->
            Tasks.finishTask(
                transaction,
                task,
                Continuations.createFailure("discarded", "An operator has discarded the task")));
    Continuations.findContinuation(data, sequence)
        .ifPresent(continuation ->
            Continuations.discardContinuation(
                transaction, Continuations.readOutcomes(data, continuation)));
    Outbox.findUndelivered(data, sequence)
        .ifPresent(entry ->
            Outbox.writeEntry(
                transaction, entry.toBuilder().clearArgument().setDiscarded(true).build()));
    return isPending(data, sequence);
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
