package io.cellfleet.core.cell.execution;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.proto.CellRequestOrBuilder;
import java.util.concurrent.CompletableFuture;

/**
 * Pauses the messages between cells while a backup determines its cut.
 *
 * <p>Invariant: while the gate is closed, this incarnation logs no delivery, acknowledgement or
 * release. It is closed initially, because a backup cannot wait for a node that it has not listed.
 * The node's event loop owns each instance.
 */
public final class MessageGate {
  private CompletableFuture<Void> opened = new CompletableFuture<>();

  public void open() {
    opened.complete(null);
  }

  public void close() {
    if (opened.isDone()) {
      opened = new CompletableFuture<>();
    }
  }

  /** Lets a sender wait, so that the receiver need not refuse {@code command}. */
  public CompletableFuture<Void> awaitAdmission(CellRequestOrBuilder command) {
    return isBlocked(command) ? opened : completedFuture(null);
  }

  boolean isBlocked(CellRequestOrBuilder command) {
    return isMessageStep(command) && !opened.isDone();
  }

  private static boolean isMessageStep(CellRequestOrBuilder command) {
    return command.hasDelivery()
        || command.hasAcknowledgement()
        || command.hasReleaseReceipt()
        || command.hasReceiptRelease();
  }
}
