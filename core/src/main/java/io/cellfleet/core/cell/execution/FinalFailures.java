package io.cellfleet.core.cell.execution;

import io.cellfleet.core.proto.CellError;

/**
 * Decides which failures of a command are recorded under its idempotency key.
 *
 * <p>A record stops a delayed attempt from applying a command that has been reported as failed. It
 * also makes every repeat fail, so a transient failure must not be recorded.
 */
public final class FinalFailures {
  private FinalFailures() {}

  /** Returns whether {@code error} is final in a fleet with one application version. */
  public static boolean isFinal(CellError error) {
    return switch (error.getKind()) {
      case TOO_LARGE, PRECONDITION_FAILED -> true;
      case CELL_FAILED -> !error.getCode().equals(CellErrors.QUARANTINED_CODE);
      default -> isSignatureMismatch(error);
    };
  }

  /** Returns whether another application version may accept the command that got {@code error}. */
  static boolean isSignatureMismatch(CellError error) {
    return switch (error.getKind()) {
      case INVALID_ARGUMENT, UNKNOWN_METHOD, WRONG_VERB -> true;
      default -> false;
    };
  }
}
