package io.cellfleet.simulator.history;

import io.cellfleet.core.proto.CellError;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.ErrorKind;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Only an attempt after the window of replays gets {@code OUTCOME_EXPIRED}. Its {@code applied}
 * agrees with every other outcome of the command, and with the cell's commits.
 */
final class LateRepeats implements HistoryInvariant {
  /** Whether each operation with a final outcome has succeeded. */
  private final Map<Integer, Boolean> successByOperation = new HashMap<>();

  /**
   * The writes that only {@code OUTCOME_EXPIRED} has reported as applied, each with the latest
   * attempt that had started by then. Any later query must reveal their commits.
   */
  private final Map<Integer, Integer> attemptIdsByUnseenWrite = new LinkedHashMap<>();

  private int latestAttemptId;

  @Override
  public void recordAttempt(Attempt attempt) {
    latestAttemptId = attempt.id();
  }

  @Override
  public void checkCommit(long version, TestCell.Execution execution) {
    attemptIdsByUnseenWrite.remove(execution.operation().id());
    checkOutcome(execution.operation(), /* succeeded= */ true);
  }

  @Override
  public void checkResponse(Attempt attempt, CellResponse response) {
    Operation operation = attempt.operation();
    CellError error = response.getError();
    if (response.hasReply()) {
      checkUnseenWrites(attempt, response);
      checkOutcome(operation, !response.getReply().getRejected());
    } else if (error.getKind() == ErrorKind.OUTCOME_EXPIRED) {
      if (!attempt.isLate()) {
        throw new InvariantViolation(getClass(), "a reply has expired early", attempt.toString());
      }
      if (error.getApplied()
          && !operation.mutations().isEmpty()
          && !successByOperation.containsKey(operation.id())) {
        attemptIdsByUnseenWrite.put(operation.id(), latestAttemptId);
      }
      checkOutcome(operation, error.getApplied());
    } else if (error.getRecorded()) {
      checkOutcome(operation, /* succeeded= */ false);
    }
  }

  /** Only a query certainly shows the current state: the reply to a command may be a replay. */
  private void checkUnseenWrites(Attempt attempt, CellResponse response) {
    attemptIdsByUnseenWrite.forEach((operationId, attemptId) -> {
      if (attempt.id() > attemptId && attempt.operation().kind() == Operation.Kind.QUERY) {
        throw new InvariantViolation(
            getClass(),
            "a write that was reported as applied has no commit",
            "operation=%d, read by %s at version=%d"
                .formatted(operationId, attempt, response.getReply().getVersion()));
      }
    });
  }

  private void checkOutcome(Operation operation, boolean succeeded) {
    if (operation.idempotencyKey().isEmpty()) {
      return;
    }
    Boolean previous = successByOperation.put(operation.id(), succeeded);
    if (previous != null && previous != succeeded) {
      throw new InvariantViolation(
          getClass(), "a command has both succeeded and not succeeded", operation.toString());
    }
  }
}
