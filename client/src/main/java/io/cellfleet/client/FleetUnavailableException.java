package io.cellfleet.client;

/** No node served the request within the retry timeout, or none had a trusted certificate. */
public final class FleetUnavailableException extends CellException {
  FleetUnavailableException(String message, int status, String code) {
    super(message, status, code);
  }
}
