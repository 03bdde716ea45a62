package io.cellfleet.core.storage.state;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.Continuation;
import io.cellfleet.core.proto.ContinuationWithOutcomes;
import io.cellfleet.core.proto.OutboxEntry;
import io.cellfleet.core.proto.OutcomeTarget;
import io.cellfleet.core.proto.StoredOutcome;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Restores the invariants of {@link Continuations}, {@link Tasks} and {@link PendingReplies} in a
 * cell that has applied changes across a gap. Each change writes only some of their keys, so the
 * result has keys from both sides of the gap.
 *
 * <p>Every message, task and continuation that still has its value is kept, and the other keys are
 * derived from those. A consistent cell gets no write. Not thread-safe.
 */
public final class WorkRepair {
  private static final StoredOutcome LOST_OUTCOME =
      Continuations.createFailure(
          "outcome_unavailable", "The outcome was in an object whose loss has been accepted");

  private final Table data;
  private final Map<ByteString, ByteString> expectedEntries = new HashMap<>();

  /** The outcomes that a task or an undelivered call will store. */
  private final Set<OutcomeTarget> pendingTargets = new HashSet<>();

  private WorkRepair(Table data) {
    this.data = data;
  }

  /** Adds to {@code transaction} the writes that make {@code data} consistent. */
  public static void repairWork(Transaction transaction, Table data) {
    var repair = new WorkRepair(data);
    repair.addTasksAndCalls();
    // Of the continuations of one chain, which pass a reply on, the newest keeps it.
    Continuations.streamContinuations(data).toList().reversed().forEach(repair::addContinuation);
    repair.writeDifferences(transaction);
  }

  private void addTasksAndCalls() {
    Tasks.streamTasks(data)
        .forEach(task -> {
          expectedEntries.put(Tasks.getIndexKey(task), ByteString.EMPTY);
          pendingTargets.add(task.getTarget());
        });
    Outbox.streamEntries(data)
        .filter(entry -> entry.hasTarget() && !entry.getDelivered())
        .map(OutboxEntry::getTarget)
        .forEach(pendingTargets::add);
  }

  private void addContinuation(ContinuationWithOutcomes stored) {
    Continuation continuation = stored.getContinuation();
    long sequence = continuation.getSequence();
    if (continuation.hasReply() && !tryAddReply(continuation)) {
      continuation = continuation.toBuilder().clearReply().build();
    }
    expectedEntries.put(Continuations.getKey(sequence), continuation.toByteString());
    boolean isReady = true;
    for (int index = 0; index < stored.getOutcomesCount(); index++) {
      OutcomeTarget target = Continuations.createTarget(sequence, index);
      StoredOutcome outcome = stored.getOutcomes(index);
      if (Continuations.isAwaited(outcome) && pendingTargets.contains(target)) {
        expectedEntries.put(Continuations.getAwaitedKey(target), ByteString.EMPTY);
        isReady = false;
      } else {
        expectedEntries.put(
            Continuations.getOutcomeKey(target),
            (Continuations.isAwaited(outcome) ? LOST_OUTCOME : outcome).toByteString());
      }
    }
    if (isReady) {
      expectedEntries.put(Continuations.getReadyKey(sequence), ByteString.EMPTY);
    }
  }

  /** Returns false if the reply has been sent, or if a newer continuation has it. */
  private boolean tryAddReply(Continuation continuation) {
    ByteString key = PendingReplies.getKey(continuation.getReply().getIdempotencyKey());
    ByteString fingerprint = data.get(key);
    return fingerprint != null && expectedEntries.putIfAbsent(key, fingerprint) == null;
  }

  private void writeDifferences(Transaction transaction) {
    Stream.of(
            SystemKeys.CONTINUATION_PREFIX,
            SystemKeys.PENDING_REPLY_PREFIX,
            SystemKeys.TASK_DATE_PREFIX,
            SystemKeys.AWAITED_PREFIX,
            SystemKeys.READY_PREFIX)
        .flatMap(prefix -> SystemKeys.streamPrefix(data, prefix, prefix))
        .map(Map.Entry::getKey)
        .filter(key -> !expectedEntries.containsKey(key))
        .forEach(transaction::deleteKey);
    expectedEntries.forEach((key, value) -> {
      if (!value.equals(data.get(key))) {
        transaction.writeKey(key, value);
      }
    });
  }
}
