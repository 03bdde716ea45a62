package io.cellfleet.core.operations.restore;

import java.util.ArrayList;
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

  /**
   * Runs all {@code checks}, and throws one exception with the refusals of all that fail. One
   * option overrides them together, so the operator must see each of them.
   */
  public static void runChecks(Runnable... checks) {
    List<String> reasons = new ArrayList<>();
    List<PendingMessage> messages = new ArrayList<>();
    for (Runnable check : checks) {
      try {
        check.run();
      } catch (RestoreException refusal) {
        reasons.add(String.valueOf(refusal.getMessage()));
        messages.addAll(refusal.pendingMessages);
      }
    }
    if (!reasons.isEmpty()) {
      throw new RestoreException(String.join(". Also, ", reasons), messages);
    }
  }

  /** Returns the messages between cells that have caused the refusal, if any. */
  public List<PendingMessage> getPendingMessages() {
    return pendingMessages;
  }
}
