package io.cellfleet.client;

/** The token, type, method, argument, size or idempotency key is invalid (status 4xx). */
public final class InvalidRequestException extends CellException {
  InvalidRequestException(String message, int status, String code) {
    super(message, status, code);
  }
}
