package io.cellfleet.simulator.history;

import io.cellfleet.core.proto.CellError;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.ErrorKind;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * A keyed command's final failure is recorded, and a temporary one is not. A command with a
 * recorded failure never commits and gets no reply. All its recorded failures are equal, and all
 * but one are marked as replays.
 */
final class FailuresAreFinal implements HistoryInvariant {
  private final boolean requiresRecords;

  /** The operations that have committed or have got a reply. */
  private final Set<Integer> answeredOperations = new HashSet<>();

  /** A recorded failure of each operation: the one that is no replay, if a client has seen it. */
  private final Map<Integer, CellError> failuresByOperation = new HashMap<>();

  /** With {@code requiresRecords=false}, the cell's shard may still have format 1. */
  FailuresAreFinal(boolean requiresRecords) {
    this.requiresRecords = requiresRecords;
  }

  @Override
  public void checkCommit(long version, TestCell.Execution execution) {
    answeredOperations.add(execution.operation().id());
    checkOperation(execution.operation());
  }

  @Override
  public void checkResponse(Attempt attempt, CellResponse response) {
    Operation operation = attempt.operation();
    CellError error = response.getError();
    if (response.hasReply()) {
      answeredOperations.add(operation.id());
    } else if (error.getKind() == ErrorKind.OUTCOME_EXPIRED) {
      return;
    } else if (error.getRecorded() && !isFinal(operation, error)) {
      throw new InvariantViolation(
          getClass(), "a temporary failure was recorded", attempt + " code=" + error.getCode());
    } else if (error.getRecorded()) {
      checkRepeat(attempt, error);
    } else if (requiresRecords
        && isFinal(operation, error)
        && !operation.idempotencyKey().isEmpty()) {
      throw new InvariantViolation(
          getClass(), "a final failure was not recorded", attempt + " code=" + error.getCode());
    }
    checkOperation(operation);
  }

  /** Independent of the core's rule, which this invariant checks. */
  private static boolean isFinal(Operation operation, CellError error) {
    return switch (error.getKind()) {
      case CELL_FAILED -> operation.kind() != Operation.Kind.FALLIBLE_WRITE;
      case TOO_LARGE, PRECONDITION_FAILED -> true;
      default -> false;
    };
  }

  private void checkRepeat(Attempt attempt, CellError error) {
    CellError other = failuresByOperation.get(attempt.operation().id());
    if (other == null || !error.getReplayed()) {
      failuresByOperation.put(attempt.operation().id(), error);
    }
    if (other != null
        && !((error.getReplayed() || other.getReplayed())
            && error.toBuilder().setReplayed(other.getReplayed()).build().equals(other))) {
      throw new InvariantViolation(
          getClass(),
          "a command has two recorded failures, and neither replays the other",
          "%s detail='%s' otherDetail='%s'"
              .formatted(attempt, error.getDetail(), other.getDetail()));
    }
  }

  private void checkOperation(Operation operation) {
    if (failuresByOperation.containsKey(operation.id())
        && answeredOperations.contains(operation.id())) {
      throw new InvariantViolation(
          getClass(),
          "a command with a recorded failure has another outcome",
          operation.toString());
    }
  }
}
