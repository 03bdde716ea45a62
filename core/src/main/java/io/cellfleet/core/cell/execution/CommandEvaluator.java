package io.cellfleet.core.cell.execution;

import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import io.cellfleet.core.base.config.NodeConfig;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.CellError;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.storage.state.CellLimits;
import io.cellfleet.core.storage.state.CellPages;
import io.cellfleet.core.storage.state.CellState;
import io.cellfleet.core.storage.state.IdempotencyRecords;
import io.cellfleet.core.storage.state.IdempotencyRecords.IdempotencyRecord;
import io.cellfleet.core.storage.state.PendingReplies;
import io.cellfleet.core.storage.state.PendingWork;
import io.cellfleet.core.storage.state.RestoreSteps;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * The pure steps of a command before and after its cell code: the idempotency lookup, the change,
 * the new state and its limits. Immutable, so that workers run them instead of the event loop.
 *
 * <p>A client's command with a final outcome is logged even if it wrote nothing, because only its
 * idempotency record stops a delayed attempt from running on a later state.
 *
 * @param horizonDateSeconds idempotency records from before this date have expired
 * @param retentionStartSeconds records from before this date are old by the store's date alone
 * @param stampSeconds the date of new idempotency records
 * @param usesFormat2 whether no owner of the shard will be 0.3.0, which would replay a recorded
 *     failure as a rejection
 */
record CommandEvaluator(
    NodeConfig config,
    long horizonDateSeconds,
    long retentionStartSeconds,
    long stampSeconds,
    boolean usesFormat2,
    KeyCheck.Snapshot keys) {
  private static final CommandOutcome TOO_MANY_RECORDS =
      new CommandOutcome.Refusal(
          CellErrors.buildOverloadResponse("idempotency records for this cell"));

  /**
   * A cell with fewer idempotency records gets small ones beyond {@code getMaxReplyBytes()}. A few
   * large replies would otherwise exclude all of its commands until they expire.
   */
  private static final int GUARANTEED_RECORD_COUNT = 2_000;

  private static final int MAX_SMALL_RECORD_BYTES = 2 << 10;

  /** Returns the outcome of a command that must not run on {@code appliedState}. */
  Optional<CommandOutcome> findEarlyOutcome(Invocation invocation, CellState appliedState) {
    CellState state = appliedState.expireReplies(horizonDateSeconds);
    if (!SystemCommands.isSystemCommand(invocation.request())) {
      Optional<IdempotencyRecord> record =
          IdempotencyRecords.findRecord(state, invocation.request());
      if (record.isPresent()) {
        // A renewal copies the reply, so a large one first needs memory for its replay.
        return Optional.of(
            record.get().reply().getBody().size() > config.tuning().largeRecordBytes()
                ? new CommandOutcome.Repeat(record.get())
                : evaluateRepeat(invocation, state, record.get()));
      }
      OptionalLong pendingFingerprint =
          PendingReplies.findFingerprint(state.data(), invocation.request().getIdempotencyKey());
      if (pendingFingerprint.isPresent()) {
        return Optional.of(
            new CommandOutcome.LateRepeat(
                pendingFingerprint.getAsLong()
                        == IdempotencyRecords.computeFingerprint(invocation.request())
                    ? ReplyWaiters.REPLY_PENDING
                    : CellErrors.KEY_REUSED));
      }
    }
    Optional<CommandOutcome> keyOutcome = keys.findOutcome(invocation);
    if (keyOutcome.isPresent()) {
      return keyOutcome;
    }
    // Check the lock after the idempotency lookup. CELL_LOCKED tells the client that the command
    // has not been applied, which would be false for a repeat.
    if (RestoreSteps.isLocked(state.data()) && !invocation.request().hasRestoreStep()) {
      return Optional.of(RestoreRequests.CELL_LOCKED);
    }
    if (!hasCapacityForRecord(state) && !hasCapacityForSmallRecord(state)) {
      return Optional.of(TOO_MANY_RECORDS);
    }
    // Check the precondition after the idempotency lookup. A command's own write changes the cell's
    // version, so its repeat would fail the precondition instead of getting the stored reply.
    CellRequest request = invocation.request();
    Optional<ExecutionResult> failure =
        request.hasRefusal()
            ? Optional.of(new ExecutionResult.Failed(request.getRefusal()))
            : PreconditionCheck.findFailure(request, state);
    return failure.map(result -> evaluateResult(invocation, appliedState, result));
  }

  /**
   * A client may repeat a key for 2 minutes after any answer, a replay included. So a replay renews
   * a record that would expire before a new one.
   */
  CommandOutcome evaluateRepeat(Invocation invocation, CellState state, IdempotencyRecord record) {
    if (!record.expiresBefore(stampSeconds) || !invocation.isRepeatOf(record.reply())) {
      return new CommandOutcome.Repeat(record);
    }
    CellChange change = state.createRenewal(invocation.cellId(), record, stampSeconds);
    return new CommandOutcome.Renewal(record, change, state.applyChange(change), stampSeconds);
  }

  /**
   * Returns whether {@code state} may get another idempotency record. An incarnation that starts
   * without a peer expires no record for one retention period. So records from before {@code
   * retentionStartSeconds} do not count towards {@code getMaxReplyBytes()} while the total is below
   * twice that limit.
   */
  private boolean hasCapacityForRecord(CellState state) {
    long limitBytes = config.getMaxReplyBytes();
    long totalBytes = state.replies().getEncodedBytes();
    return totalBytes < limitBytes
        || (totalBytes < 2 * limitBytes
            && IdempotencyRecords.countBytesSince(state, retentionStartSeconds) < limitBytes);
  }

  private static boolean hasCapacityForSmallRecord(CellState state) {
    return Iterators.advance(state.replies().scanFrom(ByteString.EMPTY), GUARANTEED_RECORD_COUNT)
        < GUARANTEED_RECORD_COUNT;
  }

  /**
   * Returns the outcome of a command whose cell code had {@code uncheckedResult} on {@code
   * appliedState}.
   */
  CommandOutcome evaluateResult(
      Invocation invocation, CellState appliedState, ExecutionResult uncheckedResult) {
    ExecutionResult result = appliedState.data().checkWrites(uncheckedResult);
    if (!needsRecord(invocation, result)) {
      return new CommandOutcome.Observation(
          result, invocation.buildResponse(config.nodeId(), result, appliedState.version()));
    }
    CellState state = appliedState.expireReplies(horizonDateSeconds);
    CellChange change =
        state.createChange(
            invocation.cellId(),
            invocation.request(),
            result,
            stampSeconds,
            invocation.getVersionFloor());
    if (change.getReplies().size() > MAX_SMALL_RECORD_BYTES && !hasCapacityForRecord(state)) {
      return TOO_MANY_RECORDS;
    }
    boolean defersReply = PendingReplies.defersReply(invocation.request(), result);
    if (!defersReply) {
      change = addKeyEntry(change, invocation, state, result);
    }
    CellState newState = state.applyChange(change);
    if (!usesFormat2
        && (invocation.request().hasDiscardedSequence()
            || PendingWork.hasContinuationsOrTasks(newState.data()))) {
      return evaluateResult(
          invocation, appliedState, new ExecutionResult.Failed(CellErrors.FEATURE_UNAVAILABLE));
    }
    Optional<CellError> violation =
        CellLimits.findViolation(
            config.tuning(), invocation.request(), state.data(), newState.data());
    if (violation.isPresent()) {
      return evaluateResult(invocation, appliedState, new ExecutionResult.Failed(violation.get()));
    }
    long dataBytes = newState.data().getEncodedBytes();
    // Release 0.3.0 would keep an outdated size when it merges changes.
    if (usesFormat2 && CellPages.exceedsPageSize(dataBytes, config.tuning().blockBytes())) {
      change = change.toBuilder().setDataBytes(dataBytes).build();
    }
    var _ = change.getSerializedSize(); // Memoized for the event loop.
    CellResponse response =
        defersReply
            ? ReplyWaiters.REPLY_PENDING
            : invocation.buildRecordedResponse(config.nodeId(), result, newState.version());
    return new CommandOutcome.Write(result, response, change, newState, stampSeconds);
  }

  private CellChange addKeyEntry(
      CellChange change, Invocation invocation, CellState state, ExecutionResult result) {
    Optional<CellRequest> deferred =
        PendingReplies.findCompletedCommand(state.data(), invocation.request(), result);
    return deferred.isPresent()
        ? keys.addDeferredEntry(change, deferred.get())
        : keys.addEntry(
            change, invocation, /* applied= */ result instanceof ExecutionResult.Returned);
  }

  private boolean needsRecord(Invocation invocation, ExecutionResult result) {
    if (!result.mutations().isEmpty()) {
      return true;
    }
    if (result instanceof ExecutionResult.Failed(CellError error)
        && !(usesFormat2 && FinalFailures.isFinal(error) && !invocation.request().getRestore())) {
      return false;
    }
    // A system command gets no idempotency record: it detects its repeats from the cell's state,
    // and Inbox would take a record under a message's key for a receipt.
    return !invocation.attempt().getSoleAttempt()
        && !SystemCommands.isSystemCommand(invocation.request());
  }
}
