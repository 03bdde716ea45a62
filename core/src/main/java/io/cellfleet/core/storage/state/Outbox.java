package io.cellfleet.core.storage.state;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.cellfleet.core.proto.Acknowledgement;
import io.cellfleet.core.proto.CallOutcome;
import io.cellfleet.core.proto.OutboxEntry;
import io.cellfleet.core.spi.StateSnapshot;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The messages that a cell has sent, ordered by receiver and then by sequence, so that a receiver
 * that fails delays only its own. {@link Inbox} describes their life cycle.
 */
public final class Outbox {
  /**
   * Limits each key list of one acknowledgement. A wakeup selects fewer entries, except on a node
   * of protocol revision 0.
   */
  private static final int MAX_ACKNOWLEDGED_KEYS = 2_048;

  private Outbox() {}

  /** Sets the cell's next sequence number in {@code message}, and stores it. */
  public static void addMessage(Transaction transaction, OutboxEntry.Builder message) {
    writeEntry(transaction, message.setSequence(takeSequence(transaction)).build());
  }

  /** Stores {@code entry}, in place of any with the same receiver and sequence number. */
  public static void writeEntry(Transaction transaction, OutboxEntry entry) {
    transaction.writeKey(getKey(entry), entry.toByteString());
  }

  /** Returns a number that the cell has given to no earlier message, continuation or task. */
  static long takeSequence(Transaction transaction) {
    ByteString lastSequence = transaction.readKey(SystemKeys.OUTBOX_SEQUENCE);
    long sequence = lastSequence == null ? 1 : SystemKeys.decodeLong(lastSequence) + 1;
    transaction.writeKey(SystemKeys.OUTBOX_SEQUENCE, SystemKeys.encodeLong(sequence));
    return sequence;
  }

  /** Returns the sorted run that makes {@code sequence} the cell's last sequence number. */
  static ByteString encodeSequence(long sequence) {
    return UnsafeByteOperations.unsafeWrap(
        SortedRun.encode(
            Map.of(SystemKeys.OUTBOX_SEQUENCE, Optional.of(SystemKeys.encodeLong(sequence)))));
  }

  /** Reads the whole outbox, because its keys start with the receiver. */
  static Optional<OutboxEntry> findUndelivered(Table data, long sequence) {
    return streamEntries(data)
        .filter(entry -> entry.getSequence() == sequence && !entry.getDelivered())
        .findFirst();
  }

  public static boolean isUndelivered(Table data, long receiverHash, long sequence) {
    ByteString value =
        data.get(getQueuePrefix(receiverHash).concat(SystemKeys.encodeLong(sequence)));
    return value != null && !SystemKeys.parseValue(value, OutboxEntry.parser()).getDelivered();
  }

  public static ByteString getKey(OutboxEntry entry) {
    return getQueuePrefix(getReceiverHash(entry))
        .concat(SystemKeys.encodeLong(entry.getSequence()));
  }

  public static long getReceiverHash(OutboxEntry entry) {
    return CellId.computeHash(entry.getType(), entry.getId());
  }

  /** Returns the lowest hash of a receiver from {@code minHash} on, or {@link Long#MAX_VALUE}. */
  public static long findReceiverHash(Table data, long minHash) {
    Map.Entry<ByteString, ByteString> first = data.findCeiling(getQueuePrefix(minHash));
    return first != null && first.getKey().startsWith(SystemKeys.OUTBOX_PREFIX)
        ? SystemKeys.decodeLong(first.getKey().substring(SystemKeys.OUTBOX_PREFIX.size()))
        : Long.MAX_VALUE;
  }

  /** Reads the entries for one receiver lazily, in the order of their sequence numbers. */
  public static Stream<OutboxEntry> streamQueue(Table data, long receiverHash) {
    return streamEntries(data, getQueuePrefix(receiverHash));
  }

  /**
   * Advances the entries that {@code acknowledgement} names. A repeated or late one changes
   * nothing. A later wakeup repeats the steps of the keys beyond {@link #MAX_ACKNOWLEDGED_KEYS}.
   */
  public static void applyAcknowledgement(
      Transaction transaction, CellId sender, Acknowledgement acknowledgement) {
    for (ByteString key :
        Iterables.limit(acknowledgement.getDeliveredKeysList(), MAX_ACKNOWLEDGED_KEYS)) {
      markDelivered(transaction, key)
          .ifPresent(
              entry -> MessageBalance.addDelivery(transaction, Inbox.getMessageKey(sender, entry)));
    }
    Iterables.limit(acknowledgement.getReleasedKeysList(), MAX_ACKNOWLEDGED_KEYS)
        .forEach(transaction::deleteKey);
    for (CallOutcome call : acknowledgement.getOutcomesList()) {
      Continuations.storeOutcome(transaction, call.getTarget(), call.getOutcome());
    }
  }

  /** Ends the deliveries of the entry with {@code key}, and returns it if it was undelivered. */
  static Optional<OutboxEntry> markDelivered(Transaction transaction, ByteString key) {
    ByteString value = transaction.readKey(key);
    if (value == null) {
      return Optional.empty();
    }
    OutboxEntry entry = SystemKeys.parseValue(value, OutboxEntry.parser());
    transaction.writeKey(
        key,
        entry.toBuilder().setDelivered(true).clearArgument().clearSeed().build().toByteString());
    return entry.getDelivered() ? Optional.empty() : Optional.of(entry);
  }

  /**
   * Returns false only if the cell has sent no message whose entry has since been deleted.
   * Continuations and tasks also take sequence numbers, and so count as such messages.
   */
  public static boolean hasFinishedMessages(StateSnapshot state) {
    return countSequences(state) > streamEntries(state).count();
  }

  /** Returns how many sequence numbers the cell has taken since its {@link VersionFloor}. */
  static long countSequences(StateSnapshot state) {
    ByteString stored = state.get(SystemKeys.OUTBOX_SEQUENCE);
    long lastSequence = stored == null ? 0 : SystemKeys.decodeLong(stored);
    return lastSequence - VersionFloor.roundDown(lastSequence);
  }

  /** Reads all entries lazily, ordered by receiver and then by sequence. */
  public static Stream<OutboxEntry> streamEntries(StateSnapshot state) {
    return streamEntries(state, SystemKeys.OUTBOX_PREFIX);
  }

  private static Stream<OutboxEntry> streamEntries(StateSnapshot state, ByteString prefix) {
    return SystemKeys.streamPrefix(state, prefix, prefix)
        .map(entry -> SystemKeys.parseValue(entry.getValue(), OutboxEntry.parser()));
  }

  /** Returns the encoded size of all entries. */
  public static long countBytes(Table data) {
    return data.countBytes(SystemKeys.OUTBOX_PREFIX, SystemKeys.RECEIPT_PREFIX);
  }

  private static ByteString getQueuePrefix(long receiverHash) {
    return SystemKeys.OUTBOX_PREFIX.concat(SystemKeys.encodeLong(receiverHash));
  }
}
