package io.cellfleet.client;

/** The cell did not have the expected version, or was not absent, so no code ran (status 412). */
public final class PreconditionFailedException extends CellRejectedException {
  PreconditionFailedException(String message, int status, String code) {
    super(message, status, code);
  }
}
