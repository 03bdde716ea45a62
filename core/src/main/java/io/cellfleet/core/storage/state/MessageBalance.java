package io.cellfleet.core.storage.state;

import com.google.protobuf.ByteString;
import io.cellfleet.core.spi.StateSnapshot;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A cell's checksum of its finished messages: the sum of the hashes of those that it has marked as
 * delivered, minus the hashes of those that it has received, modulo 2^64.
 *
 * <p>Invariant: a finished message between two cells of a set adds nothing to the sum of their
 * balances. So that sum changes only if a message crosses the boundary of the set.
 */
public final class MessageBalance {
  private MessageBalance() {}

  public static long readBalance(StateSnapshot state) {
    return decodeBalance(state.get(SystemKeys.MESSAGE_BALANCE));
  }

  public static long hashMessage(String messageKey) {
    return extractHash(Inbox.getReceiptKey(messageKey));
  }

  /** Returns {@link #hashMessage} of each message for which {@code data} has a receipt. */
  static LongStream streamReceiptHashes(Table data) {
    return Inbox.streamReceipts(data).mapToLong(receipt -> extractHash(receipt.getKey()));
  }

  /** Returns false only if the cell has never sent or received a message. */
  public static boolean mayHaveMessages(Table data) {
    // Releases up to 0.4.0 write no balance, but leave one of these keys.
    return Outbox.countSequences(data) > 0
        || data.countBytes(SystemKeys.OUTBOX_PREFIX, SystemKeys.CONTINUATION_PREFIX) > 0
        || readBalance(data) != 0;
  }

  static void addDelivery(Transaction transaction, String messageKey) {
    addAmount(transaction, hashMessage(messageKey));
  }

  static void addReceipt(Transaction transaction, ByteString receiptKey) {
    addAmount(transaction, -extractHash(receiptKey));
  }

  static void writeBalance(Transaction transaction, long balance) {
    if (balance != decodeBalance(transaction.readKey(SystemKeys.MESSAGE_BALANCE))) {
      transaction.writeKey(SystemKeys.MESSAGE_BALANCE, SystemKeys.encodeLong(balance));
    }
  }

  private static void addAmount(Transaction transaction, long amount) {
    writeBalance(
        transaction, decodeBalance(transaction.readKey(SystemKeys.MESSAGE_BALANCE)) + amount);
  }

  private static long decodeBalance(@Nullable ByteString value) {
    return value == null ? 0 : SystemKeys.decodeLong(value);
  }

  private static long extractHash(ByteString receiptKey) {
    return SystemKeys.decodeLong(receiptKey.substring(SystemKeys.RECEIPT_PREFIX.size()));
  }
}
