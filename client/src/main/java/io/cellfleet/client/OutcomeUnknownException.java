package io.cellfleet.client;

/**
 * A command may have been applied, or may still be, by this call or an earlier one with its
 * idempotency key. The cause describes the last attempt. Stop repeating the command if it is a
 * {@link CellFailedException} or an {@link InvalidRequestException}, which a repeat gets too.
 */
public final class OutcomeUnknownException extends CellException {
  private final String idempotencyKey;
  private final boolean mayBeAppliedByThisCall;

  OutcomeUnknownException(
      CellException lastFailure, String idempotencyKey, boolean mayBeAppliedByThisCall) {
    super(
        "The command with idempotencyKey=%s may have been applied%s: %s"
            .formatted(
                idempotencyKey,
                mayBeAppliedByThisCall ? "" : " by an earlier call",
                lastFailure.getMessage()),
        lastFailure.getStatus(),
        lastFailure.getCode());
    this.idempotencyKey = idempotencyKey;
    this.mayBeAppliedByThisCall = mayBeAppliedByThisCall;
    initCause(lastFailure);
  }

  /** Returns the key with which a repeat may start until 2 minutes after the first call began. */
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
