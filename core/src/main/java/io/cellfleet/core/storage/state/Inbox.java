package io.cellfleet.core.storage.state;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.OutboxEntry;
import io.cellfleet.core.proto.StoredOutcome;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The receipts by which a cell applies each message once, without remembering every sender for
 * ever.
 *
 * <ol>
 *   <li>The receiver commits the message's effect together with a receipt, which never expires.
 *   <li>The sender commits that the message is delivered. No owner of it starts another delivery.
 *   <li>The receiver replaces the receipt with an ordinary idempotency record.
 *   <li>The sender deletes its outbox entry.
 * </ol>
 *
 * <p>Invariant: a delivery's deadline is fixed before its sender confirms that step 2 has not
 * happened. It therefore expires before the record of step 3 does, however long it is delayed.
 */
public final class Inbox {

  private Inbox() {}

  /**
   * Returns the idempotency key of a message. No client can send it, because it contains zero
   * bytes.
   */
  public static String getMessageKey(CellId sender, OutboxEntry message) {
    return sender.type() + '\0' + sender.id() + '\0' + message.getSequence();
  }

  public static boolean isReceived(CellState state, String messageKey) {
    return state.data().get(getReceiptKey(messageKey)) != null
        || IdempotencyRecords.findReply(
                state, CellRequest.newBuilder().setIdempotencyKey(messageKey).build())
            .isPresent();
  }

  public static void addReceipt(Transaction transaction, String messageKey) {
    writeReceipt(transaction, messageKey, ByteString.EMPTY);
  }

  /** Adds the receipt of a call, from which each repeat of its delivery gets {@code outcome}. */
  public static void addCallReceipt(
      Transaction transaction, String messageKey, StoredOutcome outcome) {
    writeReceipt(transaction, messageKey, outcome.toByteString());
  }

  private static void writeReceipt(Transaction transaction, String messageKey, ByteString value) {
    ByteString key = getReceiptKey(messageKey);
    transaction.writeKey(key, value);
    MessageBalance.addReceipt(transaction, key);
  }

  /** Returns the value of a receipt. It is empty for a message, and after the release. */
  public static ByteString readReceipt(CellState state, String messageKey) {
    return Objects.requireNonNullElse(
        state.data().get(getReceiptKey(messageKey)), ByteString.EMPTY);
  }

  /** Decodes the value of a call's receipt. One that a restore or 0.3.0 has written is empty. */
  public static StoredOutcome parseOutcome(ByteString receipt) {
    return receipt.isEmpty()
        ? Continuations.createFailure(
            "outcome_unavailable",
            "The callee has received the call, but has not stored its outcome")
        : SystemKeys.parseValue(receipt, StoredOutcome.parser());
  }

  /** The command that calls this must write an idempotency record for {@code messageKey}. */
  public static void releaseReceipt(Transaction transaction, String messageKey) {
    ByteString key = getReceiptKey(messageKey);
    if (transaction.readKey(key) != null) {
      transaction.deleteKey(key);
    }
  }

  /** Returns the receipts that {@code data} holds, under the results of {@link #getReceiptKey}. */
  public static Stream<Map.Entry<ByteString, ByteString>> streamReceipts(Table data) {
    return SystemKeys.streamPrefix(data, SystemKeys.RECEIPT_PREFIX, SystemKeys.RECEIPT_PREFIX);
  }

  public static ByteString getReceiptKey(String messageKey) {
    return SystemKeys.RECEIPT_PREFIX.concat(
        ByteString.copyFrom(
            IdempotencyRecords.hashKey(messageKey), 0, IdempotencyRecords.KEY_HASH_BYTES));
  }
}
