package io.cellfleet.core.storage.state;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.OutboxEntry;
import java.util.Map;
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
    transaction.writeKey(getReceiptKey(messageKey), ByteString.EMPTY);
  }

  /** The command that calls this must have {@code messageKey} as its idempotency key. */
  public static void releaseReceipt(Transaction transaction, String messageKey) {
    ByteString key = getReceiptKey(messageKey);
    if (transaction.readKey(key) != null) {
      transaction.deleteKey(key);
    }
  }

  /** Returns the results of {@link #getReceiptKey} for the receipts that {@code data} holds. */
  public static Stream<ByteString> streamReceiptKeys(Table data) {
    return SystemKeys.streamPrefix(data, SystemKeys.RECEIPT_PREFIX, SystemKeys.RECEIPT_PREFIX)
        .map(Map.Entry::getKey);
  }

  public static ByteString getReceiptKey(String messageKey) {
    return SystemKeys.RECEIPT_PREFIX.concat(
        ByteString.copyFrom(
            IdempotencyRecords.hashKey(messageKey), 0, IdempotencyRecords.KEY_HASH_BYTES));
  }
}
