package io.cellfleet.core.storage.state;

import io.cellfleet.core.base.config.MessageLimits;
import io.cellfleet.core.base.config.Tuning;
import io.cellfleet.core.proto.CellError;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.ErrorKind;
import java.util.Optional;

/**
 * Checks a write against the separate limits of a cell's state, outbox and receipts. Only growth is
 * refused, so a cell that is above a limit can always shrink.
 *
 * <p>With one outbox limit, handlers that send messages would deadlock in a cycle of full cells. So
 * a handler may exceed it unless its cell's outbox is larger than the sender's. The fullest cell of
 * any cycle can therefore deliver, while emptier cells and clients cannot add to the cycle. Only
 * handlers that send more bytes than they consume can reach {@link
 * MessageLimits#handlerOutboxBytes}.
 */
public final class CellLimits {
  /**
   * The error of a message whose handler exceeds {@link MessageLimits#handlerOutboxBytes}. Every
   * deadlock of outboxes produces it, at the receiver of the cycle's fullest cell.
   */
  public static final String MESSAGE_OVERFLOW_CODE = "message_overflow";

  /**
   * A receiver's outbox may exceed the sender's by {@link MessageLimits#outboxBytes} divided by
   * this, so that a full cycle delivers many messages per wakeup.
   */
  private static final int WINDOW_DIVISOR = 16;

  private record Usage(long stateBytes, long outboxBytes, long receiptBytes) {
    static Usage of(Table data) {
      long outboxBytes = PendingWork.countBytes(data);
      long receiptBytes =
          data.countBytes(SystemKeys.RECEIPT_PREFIX, SystemKeys.EQUIVALENT_VERSIONS);
      // Exclude all of runtimeBytes from stateBytes. Its fixed-size keys count towards no limit,
      // because no command could delete them.
      long runtimeBytes = data.countBytes(SystemKeys.OUTBOX_PREFIX, SystemKeys.RANGE_TOMBSTONE);
      return new Usage(data.getEncodedBytes() - runtimeBytes, outboxBytes, receiptBytes);
    }
  }

  private CellLimits() {}

  /**
   * Returns the error for {@code command} if it may not change {@code oldData} to {@code newData}.
   */
  public static Optional<CellError> findViolation(
      Tuning tuning, CellRequest command, Table oldData, Table newData) {
    MessageLimits limits = tuning.messageLimits();
    long lowestLimitBytes =
        Math.min(tuning.maxCellBytes(), Math.min(limits.outboxBytes(), limits.receiptBytes()));
    // These three commands can grow an entry by a few bytes, and are needed to delete it.
    if (newData.getEncodedBytes() + Continuations.countReservedBytes(newData) <= lowestLimitBytes
        || command.hasAcknowledgement()
        || command.hasTaskStep()
        || command.hasDiscardedSequence()) {
      return Optional.empty();
    }
    Usage before = Usage.of(oldData);
    Usage after = Usage.of(newData);
    if (after.stateBytes() > Math.max(before.stateBytes(), tuning.maxCellBytes())) {
      return buildError(
          ErrorKind.TOO_LARGE,
          "cell_too_large",
          "The command would grow the cell to %d bytes, above the limit of %d"
              .formatted(after.stateBytes(), tuning.maxCellBytes()));
    }
    // A restore step is exempt from the message limits: a locked cell cannot free any space, and
    // the step adds only messages that were pending at the same time.
    if (command.hasRestoreStep()) {
      return Optional.empty();
    }
    if (after.receiptBytes() > Math.max(before.receiptBytes(), limits.receiptBytes())) {
      return buildError(
          ErrorKind.OVERLOADED,
          "inbox_full",
          "The cell has reached its limit of %d bytes of receipts that senders have not released"
              .formatted(limits.receiptBytes()));
    }
    return findOutboxViolation(limits, command, before.outboxBytes(), after.outboxBytes());
  }

  private static Optional<CellError> findOutboxViolation(
      MessageLimits limits, CellRequest command, long oldBytes, long newBytes) {
    boolean handler = command.hasDelivery() || command.hasAlarmName() || command.hasContinuation();
    // An alarm counts as a message from a cell with an empty outbox.
    long senderBytes = command.getDelivery().getSenderOutboxBytes();
    long highestLimitBytes = handler ? limits.handlerOutboxBytes() : limits.outboxBytes();
    long limitBytes =
        command.hasContinuation() || oldBytes <= senderBytes + limits.outboxBytes() / WINDOW_DIVISOR
            ? highestLimitBytes
            : limits.outboxBytes();
    if (newBytes <= Math.max(oldBytes, limitBytes)) {
      return Optional.empty();
    }
    if (newBytes - oldBytes > highestLimitBytes) {
      return buildError(
          ErrorKind.TOO_LARGE,
          "messages_too_large",
          "The command sends %d bytes of messages, above the limit of %d. Each awaited call or task counts as 8 KiB"
              .formatted(newBytes - oldBytes, highestLimitBytes));
    }
    String detail =
        "The command would grow the cell's pending messages, calls and tasks to %d bytes, above the limit of %d"
            .formatted(newBytes, limitBytes);
    return command.hasDelivery() && limitBytes == limits.handlerOutboxBytes()
        ? buildError(
            ErrorKind.OVERLOADED,
            MESSAGE_OVERFLOW_CODE,
            "Handler %s.%s sends more than it consumes. %s"
                .formatted(command.getType(), command.getMethod(), detail))
        : buildError(ErrorKind.OVERLOADED, "outbox_full", detail);
  }

  private static Optional<CellError> buildError(ErrorKind kind, String code, String detail) {
    return Optional.of(
        CellError.newBuilder().setKind(kind).setCode(code).setDetail(detail).build());
  }
}
