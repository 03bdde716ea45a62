package io.cellfleet.client;

/**
 * Cell code rejected the request (status 409), and {@link #getCode} is the cell's own code. Or, in
 * the subclass, its precondition was false.
 */
public sealed class CellRejectedException extends CellException
    permits PreconditionFailedException {
  CellRejectedException(String message, int status, String code) {
    super(message, status, code);
  }
}
