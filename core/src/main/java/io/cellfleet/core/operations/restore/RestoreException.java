package io.cellfleet.core.operations.restore;

import java.util.List;

/** A restore is refused, or another run has taken it over. The message is for the operator. */
public final class RestoreException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient List<PendingMessage> pendingMessages;

  RestoreException(String message) {
    this(message, List.of());
  }

  RestoreException(String message, List<PendingMessage> pendingMessages) {
    super(message);
    this.pendingMessages = pendingMessages;
  }

  /** Returns the messages between cells that have caused the refusal, if any. */
  public List<PendingMessage> getPendingMessages() {
    return pendingMessages;
  }
}
