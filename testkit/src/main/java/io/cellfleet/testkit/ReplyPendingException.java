package io.cellfleet.testkit;

/**
 * A command has been applied, but its deferred reply is not complete, where a fleet answers 504
 * {@code reply_pending}. A repeat with the same idempotency key gets the reply once it is.
 */
public final class ReplyPendingException extends RuntimeException {
  private static final long serialVersionUID = 1;

  ReplyPendingException(String message) {
    super(message);
  }
}
