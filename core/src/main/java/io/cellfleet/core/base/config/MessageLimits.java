package io.cellfleet.core.base.config;

/**
 * The budgets of alarms and messages.
 *
 * @param outboxBytes the size up to which any command may fill a cell's outbox
 * @param handlerOutboxBytes the size up to which a handler may fill it, so that cycles can drain
 * @param receiptBytes the limit of a cell's receipts that their senders have not yet released
 * @param wakeupBytes the limit of a node's unanswered commands for alarms, and again for messages
 * @param wakeupIndexFraction the part of the memory limit at which wakeup indexes are trimmed
 */
public record MessageLimits(
    long outboxBytes,
    long handlerOutboxBytes,
    long receiptBytes,
    long wakeupBytes,
    double wakeupIndexFraction) {
  public static final MessageLimits DEFAULT =
      new MessageLimits(16 << 20, 48 << 20, 4 << 20, 32 << 20, 0.5);
}
