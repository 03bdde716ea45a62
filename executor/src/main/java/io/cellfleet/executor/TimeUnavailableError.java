package io.cellfleet.executor;

/**
 * Ends a method that reads an unconfirmed time. As an error, it passes {@code catch (Exception)}.
 */
final class TimeUnavailableError extends Error {
  private static final long serialVersionUID = 1L;
}
