package io.cellfleet.client;

/**
 * A request that produced no result. Unless it is an {@link OutcomeUnknownException}, no attempt of
 * the request was applied or ever will be.
 */
public abstract sealed class CellException extends RuntimeException
    permits CellFailedException,
        CellRejectedException,
        FleetUnavailableException,
        InvalidRequestException,
        OutcomeUnknownException {
  private final int status;
  private final String code;

  CellException(String message, int status, String code) {
    super(message);
    this.status = status;
    this.code = code;
  }

  /** Returns the HTTP status of the last attempt, or 0 if it got no response. */
  public int getStatus() {
    return status;
  }

  /** Returns the last response's error code, such as {@code slot_taken}, or "" if it has none. */
  public String getCode() {
    return code;
  }
}
