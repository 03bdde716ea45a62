package io.cellfleet.core.storage.state;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellError;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.Continuation;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.proto.PendingReply;
import io.cellfleet.core.spi.ExecutionResult;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * The idempotency keys of the commands that have committed, but whose replies are deferred.
 *
 * <p>Invariant: from its first commit until its reply expires, such a command has exactly one of a
 * pending key and an idempotency record. The change that deletes the first writes the second.
 */
public final class PendingReplies {
  public static final String PENDING_CODE = "reply_pending";

  /** The answer to a command that has a pending key. */
  public static final CellError REPLY_PENDING =
      CellError.newBuilder()
          .setKind(ErrorKind.OUTCOME_UNKNOWN)
          .setCode(PENDING_CODE)
          .setApplied(true)
          .setDetail(
              "The command has been applied, and its reply is not yet available; retry it with the"
                  + " same Idempotency-Key")
          .build();

  private static final CellError REPLY_DISCARDED =
      CellError.newBuilder()
          .setKind(ErrorKind.OUTCOME_EXPIRED)
          .setCode("reply_discarded")
          .setDetail(
              "The command has been applied, but an operator or a restore has discarded the handler"
                  + " of its reply")
          .build();

  private PendingReplies() {}

  /** Returns what a continuation must store in order to answer the client's {@code command}. */
  public static PendingReply describeCommand(CellRequest command) {
    return PendingReply.newBuilder()
        .setIdempotencyKey(command.getIdempotencyKey())
        .setFingerprint(IdempotencyRecords.computeFingerprint(command))
        .setAttemptId(command.getAttemptId())
        .setExplicitNulls(command.getExplicitNulls())
        .setQuoteDecimals(command.getQuoteDecimals())
        .build();
  }

  /**
   * Returns the fingerprint of the command with {@code idempotencyKey}, if its reply is pending.
   */
  public static OptionalLong findFingerprint(Table data, String idempotencyKey) {
    // Every command gets here, so the key is hashed only if the cell has any pending reply.
    ByteString value =
        SystemKeys.containsPrefix(data, SystemKeys.PENDING_REPLY_PREFIX)
            ? data.get(getKey(idempotencyKey))
            : null;
    return value == null ? OptionalLong.empty() : OptionalLong.of(SystemKeys.decodeLong(value));
  }

  /** Returns whether {@code result} postpones the reply to {@code command}. */
  public static boolean defersReply(CellRequest command, ExecutionResult result) {
    return result.mutations().containsKey(SystemKeys.OUTBOX_SEQUENCE)
        && result
            .mutations()
            .getOrDefault(getKey(command.getIdempotencyKey()), Optional.empty())
            .isPresent();
  }

  /**
   * If {@code command} runs a continuation of {@code data} and {@code result} completes its reply,
   * returns a request that stands for the client's command in its idempotency record and key entry.
   */
  public static Optional<CellRequest> findCompletedCommand(
      Table data, CellRequest command, ExecutionResult result) {
    if (!command.hasContinuation()) {
      return Optional.empty();
    }
    return Continuations.findContinuation(data, command.getContinuation().getSequence())
        .filter(Continuation::hasReply)
        .filter(continuation ->
            Optional.empty()
                .equals(
                    result.mutations().get(getKey(continuation.getReply().getIdempotencyKey()))))
        .map(PendingReplies::buildCompletedCommand);
  }

  private static CellRequest buildCompletedCommand(Continuation continuation) {
    CellRequest.Builder command =
        CellRequest.newBuilder()
            .setIdempotencyKey(continuation.getReply().getIdempotencyKey())
            .setDeferredFingerprint(continuation.getReply().getFingerprint())
            .setAttemptId(continuation.getReply().getAttemptId());
    return (continuation.getDiscarded() ? command.setRefusal(REPLY_DISCARDED) : command).build();
  }

  static void addReply(Transaction transaction, PendingReply reply) {
    transaction.writeKey(
        getKey(reply.getIdempotencyKey()), SystemKeys.encodeLong(reply.getFingerprint()));
  }

  static void deleteReply(Transaction transaction, PendingReply reply) {
    transaction.deleteKey(getKey(reply.getIdempotencyKey()));
  }

  static ByteString getKey(String idempotencyKey) {
    return SystemKeys.PENDING_REPLY_PREFIX.concat(
        ByteString.copyFrom(
            IdempotencyRecords.hashKey(idempotencyKey), 0, IdempotencyRecords.KEY_HASH_BYTES));
  }
}
