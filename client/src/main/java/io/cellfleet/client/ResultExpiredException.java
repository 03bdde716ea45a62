package io.cellfleet.client;

/**
 * The command has been applied, but so long ago that the fleet no longer has its result (status
 * 410). Do not send it again with another key.
 *
 * <p>It extends {@link OutcomeUnknownException}, because every other {@link CellException} means
 * that nothing was applied.
 */
public final class ResultExpiredException extends OutcomeUnknownException {
  ResultExpiredException(
      CellException failure, String idempotencyKey, boolean mayBeAppliedByThisCall) {
    super(
        "was applied, and its result has expired", failure, idempotencyKey, mayBeAppliedByThisCall);
  }
}
