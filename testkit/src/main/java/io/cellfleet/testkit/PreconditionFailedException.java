package io.cellfleet.testkit;

/** The cell did not have the expected version or was not absent, where a fleet answers 412. */
public final class PreconditionFailedException extends RuntimeException {
  PreconditionFailedException(String detail) {
    super(detail);
  }
}
