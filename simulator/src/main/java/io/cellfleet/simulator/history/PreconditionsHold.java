package io.cellfleet.simulator.history;

import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.ErrorKind;
import java.util.HashMap;
import java.util.Map;

/**
 * A write with a precondition commits only on the version that it names, and is refused only if the
 * cell has left that version. A client has seen the version before it names it.
 */
final class PreconditionsHold implements HistoryInvariant {
  private int latestAttemptId;

  /**
   * By expected version, the latest attempt that had started when that version was first refused.
   */
  private final Map<Long, Integer> attemptIdsAtRefusal = new HashMap<>();

  @Override
  public void recordAttempt(Attempt attempt) {
    latestAttemptId = attempt.id();
  }

  @Override
  public void checkCommit(long version, TestCell.Execution execution) {
    Operation operation = execution.operation();
    if (operation.kind() == Operation.Kind.VERSIONED_WRITE
        && version != operation.expectedVersion() + 1) {
      throw new InvariantViolation(
          getClass(),
          "a write was applied although its precondition was false",
          "%s version=%d expectedVersion=%d"
              .formatted(operation, version, operation.expectedVersion()));
    }
  }

  @Override
  public void checkResponse(Attempt attempt, CellResponse response) {
    if (response.getError().getKind() == ErrorKind.PRECONDITION_FAILED) {
      attemptIdsAtRefusal.putIfAbsent(attempt.operation().expectedVersion(), latestAttemptId);
    } else if (response.hasReply() && !response.getReply().getReplayed()) {
      long readVersion =
          response.getReply().getVersion()
              - (attempt.operation().isAcknowledgedBy(response) ? 1 : 0);
      if (attempt.id() > attemptIdsAtRefusal.getOrDefault(readVersion, Integer.MAX_VALUE)) {
        throw new InvariantViolation(
            getClass(),
            "the cell still has a version whose precondition was refused",
            attempt + " readVersion=" + readVersion);
      }
    }
  }
}
