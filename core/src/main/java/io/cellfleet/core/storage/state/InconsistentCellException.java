package io.cellfleet.core.storage.state;

/**
 * The {@link SystemKeys} of one cell are malformed or contradict each other. It fails only the
 * request or the wakeup that has read them.
 */
public final class InconsistentCellException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  InconsistentCellException(String message) {
    super(message);
  }
}
