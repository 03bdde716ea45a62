package io.cellfleet.simulator.history;

import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.ErrorKind;
import java.util.Map;
import java.util.Objects;

/** An invalid operation gets its specific error, and a valid operation never gets such an error. */
final class ExpectedErrors implements HistoryInvariant {
  private static final Map<Operation.Kind, ErrorKind> EXPECTED_ERRORS =
      Map.of(
          Operation.Kind.FAILING_COMMAND, ErrorKind.CELL_FAILED,
          Operation.Kind.OVERSIZED_WRITE, ErrorKind.TOO_LARGE,
          Operation.Kind.KEY_REUSE, ErrorKind.KEY_REUSED);

  private static final Map<Operation.Kind, ErrorKind> STATE_DEPENDENT_ERRORS =
      Map.of(
          Operation.Kind.FALLIBLE_WRITE, ErrorKind.CELL_FAILED,
          Operation.Kind.THROWING_WRITE, ErrorKind.CELL_FAILED,
          Operation.Kind.VERSIONED_WRITE, ErrorKind.PRECONDITION_FAILED);

  @Override
  public void checkResponse(Attempt attempt, CellResponse response) {
    ErrorKind actual = response.hasReply() ? null : response.getError().getKind();
    ErrorKind expected = EXPECTED_ERRORS.get(attempt.operation().kind());
    ErrorKind permitted = STATE_DEPENDENT_ERRORS.get(attempt.operation().kind());
    if (actual != expected
        && (actual == null || actual != permitted)
        && actual != ErrorKind.DATA_CORRUPT
        && (actual != ErrorKind.OUTCOME_EXPIRED || expected == ErrorKind.KEY_REUSED)
        && !HistoryChecker.isRetryable(response)) {
      throw new InvariantViolation(
          getClass(),
          "got %s, expected %s"
              .formatted(
                  Objects.toString(actual, "a reply"), Objects.toString(expected, "a reply")),
          attempt + " " + response.getError().getDetail());
    }
  }
}
