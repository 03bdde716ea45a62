package io.cellfleet.core.storage.state;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.Continuation;
import io.cellfleet.core.proto.ContinuationWithOutcomes;
import io.cellfleet.core.proto.OutcomeError;
import io.cellfleet.core.proto.OutcomeTarget;
import io.cellfleet.core.proto.StoredOutcome;
import io.cellfleet.core.spi.StateSnapshot;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The handlers that wait for the outcomes of a cell's calls and tasks.
 *
 * <p>Invariant: each index of a continuation has either an awaited key or an outcome, and the
 * continuation has a ready key exactly if it has no awaited key. Only the first outcome for an
 * index is stored, so repeated and late ones change nothing.
 */
public final class Continuations {
  /** The limit of a call's or task's encoded result, which each awaited outcome reserves. */
  public static final int MAX_RESULT_BYTES = 8 << 10;

  private static final int AWAITED_ENTRY_BYTES =
      SortedRun.countEntryBytes(
          Map.entry(getAwaitedKey(OutcomeTarget.getDefaultInstance()), Optional.empty()));

  private Continuations() {}

  /**
   * Stores {@code continuation} under the cell's next sequence number, which it returns. {@code
   * outcomes} has the default instance for each outcome that is awaited.
   */
  public static long addContinuation(
      Transaction transaction, Continuation.Builder continuation, List<StoredOutcome> outcomes) {
    long sequence = Outbox.takeSequence(transaction);
    transaction.writeKey(
        getKey(sequence), continuation.setSequence(sequence).build().toByteString());
    for (int index = 0; index < outcomes.size(); index++) {
      OutcomeTarget target = createTarget(sequence, index);
      if (isAwaited(outcomes.get(index))) {
        transaction.writeKey(getAwaitedKey(target), ByteString.EMPTY);
      } else {
        transaction.writeKey(getOutcomeKey(target), outcomes.get(index).toByteString());
      }
    }
    if (outcomes.stream().noneMatch(Continuations::isAwaited)) {
      transaction.writeKey(getReadyKey(sequence), ByteString.EMPTY);
    }
    if (continuation.hasReply()) {
      PendingReplies.addReply(transaction, continuation.getReply());
    }
    return sequence;
  }

  public static OutcomeTarget createTarget(long sequence, int index) {
    return OutcomeTarget.newBuilder().setContinuationSequence(sequence).setIndex(index).build();
  }

  /** Returns whether {@code outcome} is the placeholder of one that has not arrived. */
  public static boolean isAwaited(StoredOutcome outcome) {
    return outcome.getKindCase() == StoredOutcome.KindCase.KIND_NOT_SET;
  }

  public static StoredOutcome createFailure(String code, String detail) {
    return StoredOutcome.newBuilder()
        .setFailure(OutcomeError.newBuilder().setCode(code).setDetail(detail))
        .build();
  }

  /** Stores {@code outcome}, unless no continuation awaits {@code target}. */
  static void storeOutcome(Transaction transaction, OutcomeTarget target, StoredOutcome outcome) {
    if (transaction.readKey(getAwaitedKey(target)) == null) {
      return;
    }
    long sequence = target.getContinuationSequence();
    transaction.deleteKey(getAwaitedKey(target));
    transaction.writeKey(getOutcomeKey(target), outcome.toByteString());
    ByteString awaitedPrefix = getAwaitedPrefix(sequence);
    Iterator<Map.Entry<ByteString, ByteString>> following = transaction.scanFrom(awaitedPrefix);
    if (!following.hasNext() || !following.next().getKey().startsWith(awaitedPrefix)) {
      transaction.writeKey(getReadyKey(sequence), ByteString.EMPTY);
    }
  }

  public static Optional<Continuation> findContinuation(StateSnapshot state, long sequence) {
    return Optional.ofNullable(state.get(getKey(sequence)))
        .map(value -> SystemKeys.parseValue(value, Continuation.parser()));
  }

  /** Returns the continuation {@code sequence} if it exists and has all its outcomes. */
  public static Optional<ContinuationWithOutcomes> findReady(StateSnapshot state, long sequence) {
    return state.get(getReadyKey(sequence)) == null
        ? Optional.empty()
        : findContinuation(state, sequence).map(found -> readOutcomes(state, found));
  }

  /** Reads lazily the continuations that have all their outcomes, oldest first. */
  public static Stream<Continuation> streamReady(StateSnapshot state) {
    return SystemKeys.streamPrefix(state, SystemKeys.READY_PREFIX, SystemKeys.READY_PREFIX)
        .map(entry -> getReadyContinuation(state, decodeSequence(entry.getKey())));
  }

  /** Returns the continuation {@code sequence}, for which {@code state} has a ready key. */
  public static Continuation getReadyContinuation(StateSnapshot state, long sequence) {
    return findContinuation(state, sequence)
        .orElseThrow(() ->
            new InconsistentCellException(
                "The ready continuation with sequence=%d is missing".formatted(sequence)));
  }

  /** Returns the sequence numbers of the continuations that {@code change} has made ready. */
  public static LongStream streamNewlyReady(CellChange change) {
    return SystemKeys.listWrittenKeys(change, SystemKeys.READY_PREFIX).stream()
        .mapToLong(Continuations::decodeSequence);
  }

  /** Reads all continuations lazily, oldest first. */
  public static Stream<ContinuationWithOutcomes> streamContinuations(StateSnapshot state) {
    return SystemKeys.streamPrefix(
            state, SystemKeys.CONTINUATION_PREFIX, SystemKeys.CONTINUATION_PREFIX)
        .filter(entry -> entry.getKey().size() == getKey(0).size())
        .map(entry ->
            readOutcomes(state, SystemKeys.parseValue(entry.getValue(), Continuation.parser())));
  }

  /** Deletes {@code continuation}, its outcomes and the key of its pending reply. */
  public static void deleteContinuation(
      Transaction transaction, ContinuationWithOutcomes continuation) {
    long sequence = continuation.getContinuation().getSequence();
    transaction.deleteKey(getKey(sequence));
    transaction.deleteKey(getReadyKey(sequence));
    for (int index = 0; index < continuation.getOutcomesCount(); index++) {
      OutcomeTarget target = createTarget(sequence, index);
      transaction.deleteKey(
          isAwaited(continuation.getOutcomes(index))
              ? getAwaitedKey(target)
              : getOutcomeKey(target));
    }
    if (continuation.getContinuation().hasReply()) {
      PendingReplies.deleteReply(transaction, continuation.getContinuation().getReply());
    }
  }

  /**
   * Ensures that the handler of {@code continuation} never runs. If a client waits for its reply, a
   * ready continuation remains, whose run records the error {@code reply_discarded}.
   */
  static void discardContinuation(Transaction transaction, ContinuationWithOutcomes continuation) {
    deleteContinuation(transaction, continuation);
    Continuation discarded = continuation.getContinuation();
    if (discarded.hasReply()) {
      addContinuation(
          transaction, discarded.toBuilder().clearArgument().setDiscarded(true), List.of());
    }
  }

  static ContinuationWithOutcomes readOutcomes(StateSnapshot state, Continuation continuation) {
    ContinuationWithOutcomes.Builder result =
        ContinuationWithOutcomes.newBuilder().setContinuation(continuation);
    for (int index = 0; ; index++) {
      OutcomeTarget target = createTarget(continuation.getSequence(), index);
      ByteString outcome = state.get(getOutcomeKey(target));
      if (outcome != null) {
        result.addOutcomes(SystemKeys.parseValue(outcome, StoredOutcome.parser()));
      } else if (state.get(getAwaitedKey(target)) != null) {
        result.addOutcomes(StoredOutcome.getDefaultInstance());
      } else {
        return result.build();
      }
    }
  }

  static boolean hasReady(Table data) {
    return SystemKeys.containsPrefix(data, SystemKeys.READY_PREFIX);
  }

  /** Returns the size that the awaited outcomes can reach. */
  static long countReservedBytes(Table data) {
    return data.countBytes(SystemKeys.AWAITED_PREFIX, SystemKeys.READY_PREFIX)
        / AWAITED_ENTRY_BYTES
        * MAX_RESULT_BYTES;
  }

  private static long decodeSequence(ByteString readyKey) {
    return SystemKeys.decodeLong(readyKey.substring(SystemKeys.READY_PREFIX.size()));
  }

  static ByteString getKey(long sequence) {
    return SystemKeys.CONTINUATION_PREFIX.concat(SystemKeys.encodeLong(sequence));
  }

  static ByteString getOutcomeKey(OutcomeTarget target) {
    return getKey(target.getContinuationSequence())
        .concat(SystemKeys.encodeLong(target.getIndex()));
  }

  private static ByteString getAwaitedPrefix(long sequence) {
    return SystemKeys.AWAITED_PREFIX.concat(SystemKeys.encodeLong(sequence));
  }

  static ByteString getAwaitedKey(OutcomeTarget target) {
    return getAwaitedPrefix(target.getContinuationSequence())
        .concat(SystemKeys.encodeLong(target.getIndex()));
  }

  static ByteString getReadyKey(long sequence) {
    return SystemKeys.READY_PREFIX.concat(SystemKeys.encodeLong(sequence));
  }
}
