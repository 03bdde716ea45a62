package io.cellfleet.core.operations.history;

import static java.util.Objects.requireNonNull;

/** The history cannot serve a read. The message names the cause. */
public final class HistoryException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** The name of each constant, in lower case, is its error code. */
  public enum Reason {
    HISTORY_DISABLED,
    /** The first snapshot is not complete yet. */
    HISTORY_STARTING,
    INVALID_CURSOR,
    CURSOR_EXPIRED,
    TIME_OUT_OF_RANGE
  }

  private final Reason reason;

  HistoryException(Reason reason, String message) {
    super(message);
    this.reason = reason;
  }

  public Reason getReason() {
    return reason;
  }

  @Override
  public String getMessage() {
    return requireNonNull(super.getMessage());
  }
}
