package io.cellfleet.client;

/**
 * An attempt of a command may have been applied, or may still be. The cause describes the last
 * attempt.
 */
public final class OutcomeUnknownException extends CellException {
  private final String idempotencyKey;

  OutcomeUnknownException(CellException lastFailure, String idempotencyKey) {
    super(
        "The command with idempotencyKey=%s may have been applied: %s"
            .formatted(idempotencyKey, lastFailure.getMessage()),
        lastFailure.getStatus(),
        lastFailure.getCode());
    this.idempotencyKey = idempotencyKey;
    initCause(lastFailure);
  }

  /** Returns the key with which a repeat is safe until 2 minutes after the first attempt. */
  public String getIdempotencyKey() {
    return idempotencyKey;
  }
}
