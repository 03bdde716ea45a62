package io.cellfleet.executor;

/**
 * Ends a method that reads an unconfirmed time. As an error, it passes {@code catch (Exception)}.
 */
final class TimeUnavailableError extends Error {
  private static final long serialVersionUID = 1L;

  /** The first run of every call that reads the time throws this, so it has no stack trace. */
  TimeUnavailableError() {
    super("The call has no confirmed time, and its effects are discarded", null, false, false);
  }
}
