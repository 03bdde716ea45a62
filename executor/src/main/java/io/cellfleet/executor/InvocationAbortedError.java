package io.cellfleet.executor;

/**
 * Unwinds cell code whose result will be discarded. {@code catch (Exception e)} does not stop it.
 */
final class InvocationAbortedError extends Error {
  private static final long serialVersionUID = 1;

  InvocationAbortedError() {
    super("The invocation exceeded a resource limit", null, false, false);
  }
}
