package io.cellfleet.core.cell.subscription;

import com.google.protobuf.ByteString;
import io.cellfleet.core.cell.execution.CellErrors;
import io.cellfleet.core.proto.CellError;
import io.cellfleet.core.proto.ErrorKind;
import java.util.Optional;

/** The errors that are particular to subscriptions. */
public final class SubscriptionErrors {
  private static final int MAX_RESULT_BYTES = 256 << 10;

  static final CellError NOT_FINALIZED =
      buildError(
          ErrorKind.UNAVAILABLE,
          "feature_unavailable",
          "Subscriptions need a finalized cluster version, because a node of the previous release cannot serve them");

  static final CellError OUT_OF_MEMORY =
      buildError(
          ErrorKind.OVERLOADED,
          "too_many_subscriptions",
          "A node has reached its limit of memory for subscriptions");

  static final CellError STALE =
      buildError(
          ErrorKind.UNAVAILABLE,
          "owner_unavailable",
          "No owner of the cell has confirmed the latest result in time");

  /** An event needs a higher version than the one before it, so only a new stream can have it. */
  static final CellError RESULT_CHANGED =
      buildError(
          ErrorKind.UNAVAILABLE,
          "result_changed",
          "The cell's new owner has another result for the same version, as after a deploy");

  static final CellError STATE_LOST =
      buildError(
          ErrorKind.UNAVAILABLE,
          "owner_unavailable",
          "The cell's state was in an object whose loss has been accepted; subscribe again");

  private SubscriptionErrors() {}

  /** Returns the error for a {@code result} that exceeds the size of an event. */
  public static Optional<CellError> findSizeViolation(ByteString result) {
    return result.size() <= MAX_RESULT_BYTES
        ? Optional.empty()
        : Optional.of(
            buildError(
                ErrorKind.TOO_LARGE,
                "result_too_large",
                "The query's result has %d bytes, expected at most %d in a subscription"
                    .formatted(result.size(), MAX_RESULT_BYTES)));
  }

  /** Returns the error that subscribers get for a read's. A quarantine ends by itself. */
  static CellError convertReadError(CellError error) {
    return error.getCode().equals(CellErrors.QUARANTINED_CODE)
        ? error.toBuilder().setKind(ErrorKind.UNAVAILABLE).build()
        : error;
  }

  private static CellError buildError(ErrorKind kind, String code, String detail) {
    return CellError.newBuilder().setKind(kind).setCode(code).setDetail(detail).build();
  }
}
