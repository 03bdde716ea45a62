package io.cellfleet.core.cell.execution;

import io.cellfleet.core.proto.CellError;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.storage.bucket.CorruptObjectException;

/** Builds error responses. */
public final class CellErrors {
  /** Cell code has read the time, although its request has {@code date_unconfirmed}. */
  public static final String TIME_UNAVAILABLE_CODE = "time_unavailable";

  /** Cell code has not run, because an earlier call exceeded a limit. */
  public static final String QUARANTINED_CODE = "cell_quarantined";

  public static final String MESSAGE_OUT_OF_ORDER_CODE = "message_out_of_order";

  /** Replaces a query's result that does not fit the node's memory for results. */
  public static final CellResponse QUERY_RESULT_DISCARDED =
      buildResponse(
          ErrorKind.OVERLOADED,
          "overloaded",
          "This node has reached its limit of result bytes in progress");

  /**
   * Replaces a command's result that does not fit the node's memory for results. The command has
   * already run, so the kind is {@code OUTCOME_UNKNOWN}: {@code OVERLOADED} would claim that it had
   * no effect.
   */
  public static final CellResponse COMMAND_RESULT_DISCARDED =
      buildResponse(
          ErrorKind.OUTCOME_UNKNOWN,
          "outcome_unknown",
          "A node had no memory for the command's result; retry it with the same Idempotency-Key");

  static final CellResponse KEY_REUSED =
      buildResponse(
          ErrorKind.KEY_REUSED,
          "idempotency_key_reused",
          "The Idempotency-Key was already used on this cell with another method, body or precondition");

  public static final CellError FEATURE_UNAVAILABLE =
      buildResponse(
              ErrorKind.UNAVAILABLE,
              "feature_unavailable",
              "Outcome handlers, tasks and discards need a finalized cluster version; see `cellfleet status`")
          .getError();

  private CellErrors() {}

  public static CellResponse buildResponse(ErrorKind kind, String code, String detail) {
    return CellResponse.newBuilder()
        .setError(CellError.newBuilder().setKind(kind).setCode(code).setDetail(detail))
        .build();
  }

  static CellResponse buildOverloadResponse(String resource) {
    return buildResponse(
        ErrorKind.OVERLOADED,
        "overloaded",
        "The cell's owner has reached its limit of " + resource);
  }

  public static CellResponse buildCorruptionResponse(CorruptObjectException corruption) {
    return corruption.isUnreadable()
        ? buildResponse(ErrorKind.UNAVAILABLE, "object_unreadable", corruption.getMessage())
        : buildResponse(ErrorKind.DATA_CORRUPT, "data_corrupt", corruption.getMessage());
  }

  public static boolean isRetryable(CellError error) {
    return switch (error.getKind()) {
      case OVERLOADED, UNAVAILABLE, OUTCOME_UNKNOWN, UNRECOGNIZED -> true;
      default -> false;
    };
  }
}
