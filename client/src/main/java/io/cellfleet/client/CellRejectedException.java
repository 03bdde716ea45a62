package io.cellfleet.client;

/** Cell code rejected the request (status 409). {@link #getCode} is the cell's own code. */
public final class CellRejectedException extends CellException {
  CellRejectedException(String message, int status, String code) {
    super(message, status, code);
  }
}
