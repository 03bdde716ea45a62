package io.cellfleet.client;

/**
 * Cell code threw or timed out, or the cell's stored data is corrupt (status 500). If the failure
 * is not recorded and another attempt of the command may take effect, this is the cause of an
 * {@link OutcomeUnknownException}.
 */
public final class CellFailedException extends CellException {
  CellFailedException(String message, int status, String code) {
    super(message, status, code);
  }
}
