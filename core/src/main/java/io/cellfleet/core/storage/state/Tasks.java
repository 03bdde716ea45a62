package io.cellfleet.core.storage.state;

import com.google.common.math.IntMath;
import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.OutcomeTarget;
import io.cellfleet.core.proto.StoredOutcome;
import io.cellfleet.core.proto.StoredTask;
import io.cellfleet.core.proto.TaskStep;
import io.cellfleet.core.spi.StateSnapshot;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A cell's tasks: each stored under its sequence number, with an index by date.
 *
 * <p>Invariant: an attempt number is given to one claim, and only once the previous attempt has
 * reported an error or expired. The change that stores a task's outcome deletes the task.
 */
public final class Tasks {
  /**
   * The time beyond its timeout after which an attempt without a result counts as failed. It
   * exceeds a request's deadline, so every claim that is answered leaves its attempt the whole
   * timeout.
   */
  public static final int EXPIRY_MARGIN_SECONDS = 10;

  /** A node's bounds on the time differ by more than this only while a clock is wrong. */
  private static final int MAX_UNCERTAINTY_SECONDS = 5;

  private Tasks() {}

  /** Stores {@code task} under the cell's next sequence number, and returns it as stored. */
  public static StoredTask addTask(Transaction transaction, StoredTask.Builder task) {
    StoredTask stored =
        task.setSequence(Outbox.takeSequence(transaction))
            .setDateSeconds(Math.max(CellState.IMMEDIATE_WAKEUP, task.getDateSeconds()))
            .build();
    writeTask(transaction, stored);
    return stored;
  }

  /**
   * Directs the outcome of {@code task}, which {@code transaction} has added, to {@code target}.
   */
  public static void setTarget(Transaction transaction, StoredTask task, OutcomeTarget target) {
    writeTask(transaction, task.toBuilder().setTarget(target).build());
  }

  public static Optional<StoredTask> findTask(StateSnapshot state, long sequence) {
    return Optional.ofNullable(state.get(getKey(sequence))).map(Tasks::parseTask);
  }

  /** Reads all tasks lazily, oldest first. */
  public static Stream<StoredTask> streamTasks(StateSnapshot state) {
    return SystemKeys.streamPrefix(state, SystemKeys.TASK_PREFIX, SystemKeys.TASK_PREFIX)
        .map(entry -> parseTask(entry.getValue()));
  }

  /** Reads lazily the tasks that are due at {@code dateSeconds}, earliest first. */
  public static Stream<StoredTask> streamDueTasks(StateSnapshot state, long dateSeconds) {
    return SystemKeys.streamPrefix(state, SystemKeys.TASK_DATE_PREFIX, SystemKeys.TASK_DATE_PREFIX)
        .takeWhile(entry -> decodeDate(entry.getKey()) <= dateSeconds)
        .map(entry -> getIndexedTask(state, entry.getKey()));
  }

  private static StoredTask getIndexedTask(StateSnapshot state, ByteString indexKey) {
    long sequence = decodeSequence(indexKey);
    return findTask(state, sequence)
        .filter(task -> getIndexKey(task).equals(indexKey))
        .orElseThrow(() ->
            new InconsistentCellException(
                "No task has the indexed sequence=%d and date_seconds=%d"
                    .formatted(sequence, decodeDate(indexKey))));
  }

  /** Returns the sequence numbers of the tasks that {@code change} has scheduled. */
  public static LongStream streamNewTasks(CellChange change) {
    return SystemKeys.listWrittenKeys(change, getDatePrefix(CellState.IMMEDIATE_WAKEUP)).stream()
        .mapToLong(Tasks::decodeSequence);
  }

  /** Returns the earliest date of a task after {@code dateSeconds}, or {@link Long#MAX_VALUE}. */
  public static long findNextDateSeconds(Table data, long dateSeconds) {
    Map.Entry<ByteString, ByteString> next = data.findCeiling(getDatePrefix(dateSeconds + 1));
    return next != null && next.getKey().startsWith(SystemKeys.TASK_DATE_PREFIX)
        ? decodeDate(next.getKey())
        : Long.MAX_VALUE;
  }

  /**
   * Applies the {@code task_step} of {@code request} to {@code data}, and returns the reply's body:
   * the task if the step's claim holds its running attempt, and otherwise no bytes.
   */
  public static ByteString applyStep(Transaction transaction, Table data, CellRequest request) {
    TaskStep step = request.getTaskStep();
    StoredTask task = findTask(data, step.getSequence()).orElse(null);
    if (task == null || !task.getIdempotencyKey().equals(step.getIdempotencyKey())) {
      return ByteString.EMPTY;
    }
    if (!step.hasResult()) {
      return claimAttempt(transaction, task, request);
    }
    // Any attempt's outcome is valid, but the error of an expired one must not end a newer attempt.
    if (step.getResult().hasOutcome()) {
      finishTask(transaction, task, step.getResult().getOutcome());
    } else if (task.getClaimId() == step.getClaimId()) {
      StoredTask failed = step.getResult().getUnreadableArgument() ? addAttempt(task) : task;
      recordError(transaction, failed, step.getResult().getError(), estimateDateSeconds(request));
    }
    return ByteString.EMPTY;
  }

  /** Raises the limit instead of lowering {@code attempt_number}, which must not be reused. */
  private static StoredTask addAttempt(StoredTask task) {
    return task.toBuilder().setMaxAttempts(IntMath.saturatedAdd(task.getMaxAttempts(), 1)).build();
  }

  /**
   * Returns the date from which a backoff or an expiry counts. The latest time alone would postpone
   * the task by the whole error of a store whose date is ahead.
   */
  private static long estimateDateSeconds(CellRequest request) {
    // The earliest time is held back after a correction of all clocks, but a new owner's is not.
    long passedSeconds = Math.max(request.getEarliestDateSeconds(), request.getVotedDateSeconds());
    return Math.min(request.getDateSeconds(), passedSeconds + MAX_UNCERTAINTY_SECONDS);
  }

  private static ByteString claimAttempt(
      Transaction transaction, StoredTask task, CellRequest request) {
    TaskStep step = request.getTaskStep();
    if (task.getClaimId() == step.getClaimId()) {
      return task.toByteString(); // The first response to this claim was lost.
    }
    if (step.getClaimedAttemptNumber() != task.getAttemptNumber() + 1
        || task.getDateSeconds() > request.getEarliestDateSeconds()) {
      return ByteString.EMPTY;
    }
    if (task.getAttemptNumber() >= task.getMaxAttempts()) {
      finishExhausted(transaction, task, "its node has not reported a result");
      return ByteString.EMPTY;
    }
    StoredTask claimed =
        task.toBuilder()
            .setAttemptNumber(step.getClaimedAttemptNumber())
            .setClaimId(step.getClaimId())
            .setClaimer(step.getClaimer())
            .setDateSeconds(
                estimateDateSeconds(request) + task.getTimeoutSeconds() + EXPIRY_MARGIN_SECONDS)
            .build();
    replaceTask(transaction, task, claimed);
    return claimed.toByteString();
  }

  private static void recordError(
      Transaction transaction, StoredTask task, String error, long dateSeconds) {
    if (task.getAttemptNumber() >= task.getMaxAttempts()) {
      finishExhausted(transaction, task, error);
      return;
    }
    long maxSeconds =
        Math.min(task.getMaxBackoffSeconds(), 1L << Math.min(task.getAttemptNumber() - 1, 30));
    // The random claim id supplies a jitter of up to a quarter.
    long backoffSeconds = maxSeconds - Math.floorMod(task.getClaimId(), maxSeconds / 4 + 1);
    replaceTask(
        transaction,
        task,
        task.toBuilder()
            .clearClaimId()
            .clearClaimer()
            .setDateSeconds(dateSeconds + backoffSeconds)
            .build());
  }

  private static void finishExhausted(Transaction transaction, StoredTask task, String error) {
    finishTask(
        transaction,
        task,
        Continuations.createFailure(
            "attempts_exhausted",
            "Attempt %d of %d has failed: %s"
                .formatted(task.getAttemptNumber(), task.getMaxAttempts(), error)));
  }

  static void finishTask(Transaction transaction, StoredTask task, StoredOutcome outcome) {
    deleteTask(transaction, task);
    Continuations.storeOutcome(transaction, task.getTarget(), outcome);
  }

  static void deleteTask(Transaction transaction, StoredTask task) {
    transaction.deleteKey(getKey(task.getSequence()));
    transaction.deleteKey(getIndexKey(task));
  }

  /** Decodes a stored task, or the body with which {@link #applyStep} grants a claim. */
  public static StoredTask parseTask(ByteString value) {
    return SystemKeys.parseValue(value, StoredTask.parser());
  }

  private static void replaceTask(Transaction transaction, StoredTask previous, StoredTask task) {
    transaction.deleteKey(getIndexKey(previous));
    writeTask(transaction, task);
  }

  private static void writeTask(Transaction transaction, StoredTask task) {
    transaction.writeKey(getKey(task.getSequence()), task.toByteString());
    transaction.writeKey(getIndexKey(task), ByteString.EMPTY);
  }

  private static long decodeDate(ByteString indexKey) {
    return SystemKeys.decodeLong(indexKey.substring(SystemKeys.TASK_DATE_PREFIX.size()));
  }

  private static long decodeSequence(ByteString indexKey) {
    return SystemKeys.decodeLong(indexKey.substring(indexKey.size() - Long.BYTES));
  }

  private static ByteString getKey(long sequence) {
    return SystemKeys.TASK_PREFIX.concat(SystemKeys.encodeLong(sequence));
  }

  private static ByteString getDatePrefix(long dateSeconds) {
    return SystemKeys.TASK_DATE_PREFIX.concat(SystemKeys.encodeLong(dateSeconds));
  }

  static ByteString getIndexKey(StoredTask task) {
    return getDatePrefix(task.getDateSeconds()).concat(SystemKeys.encodeLong(task.getSequence()));
  }
}
