package io.cellfleet.api;

/** How a call or task with the result type {@code R} has ended. */
public sealed interface Outcome<R> {
  /** The callee's writes have committed, or the task has returned. */
  record Success<R>(R result) implements Outcome<R> {}

  /**
   * The call or task was not applied. {@code code} is that of a {@link RejectionException}, or for
   * a call {@code result_too_large} or {@code discarded}.
   */
  record Rejection<R>(String code, String detail) implements Outcome<R> {}

  /**
   * The call or task may have been applied. {@code code} is {@code attempts_exhausted}, {@code
   * result_too_large} or {@code discarded} for a task, and {@code restored} or {@code
   * outcome_unavailable} for a call.
   */
  record Failure<R>(String code, String detail) implements Outcome<R> {}
}
