package io.cellfleet.client;

/**
 * A command may have been applied, or may still be, by this call or an earlier one with its
 * idempotency key. The cause describes the last attempt. Stop repeating the command if it is a
 * {@link CellFailedException} or an {@link InvalidRequestException}, which a repeat gets too.
 */
public sealed class OutcomeUnknownException extends CellException permits ResultExpiredException {
  private final String idempotencyKey;
  private final boolean mayBeAppliedByThisCall;

  OutcomeUnknownException(
      CellException lastFailure, String idempotencyKey, boolean mayBeAppliedByThisCall) {
    this(
        "may have been applied" + (mayBeAppliedByThisCall ? "" : " by an earlier call"),
        lastFailure,
        idempotencyKey,
        mayBeAppliedByThisCall);
  }

  OutcomeUnknownException(
      String description,
      CellException lastFailure,
      String idempotencyKey,
      boolean mayBeAppliedByThisCall) {
    super(
        "The command with idempotencyKey=%s %s: %s"
            .formatted(idempotencyKey, description, lastFailure.getMessage()),
        lastFailure.getStatus(),
        lastFailure.getCode());
    this.idempotencyKey = idempotencyKey;
    this.mayBeAppliedByThisCall = mayBeAppliedByThisCall;
    initCause(lastFailure);
  }

  /** Returns the key for a repeat, which must start within the fleet's retention of keys. */
  public String getIdempotencyKey() {
    return idempotencyKey;
  }

  /**
   * Returns false if no attempt of this call was or will be applied. If no other call has used the
   * key, the cause is then the command's definite outcome.
   */
  public boolean mayBeAppliedByThisCall() {
    return mayBeAppliedByThisCall;
  }
}
