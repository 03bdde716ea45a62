package io.cellfleet.simulator.history;

import io.cellfleet.core.proto.CellResponse;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks each response, as it arrives, against every {@link HistoryInvariant} of its cell. */
public final class HistoryChecker {
  private final TestCell testCell;
  private final boolean isFinalized;
  private final Map<CellName, CellHistory> histories = new HashMap<>();
  private int attemptCount;

  public HistoryChecker(TestCell testCell) {
    this(testCell, /* isFinalized= */ true);
  }

  /** With {@code isFinalized}, every shard has format 2 from its start, and so records failures. */
  public HistoryChecker(TestCell testCell, boolean isFinalized) {
    this.isFinalized = isFinalized;
    this.testCell = testCell;
  }

  /** Returns whether a client may repeat the request that got {@code response}. */
  public static boolean isRetryable(CellResponse response) {
    return !response.hasReply()
        && switch (response.getError().getKind()) {
          case OUTCOME_UNKNOWN, OVERLOADED, UNAVAILABLE -> true;
          default -> false;
        };
  }

  /** Records that a node receives {@code operation} now. */
  public Attempt startAttempt(Operation operation) {
    return startAttempt(operation, /* isLate= */ false);
  }

  public Attempt startAttempt(Operation operation, boolean isLate) {
    testCell.registerOperation(operation);
    CellHistory history = getHistory(operation.cell());
    var attempt =
        new Attempt(attemptCount++, operation, history.maxVersion, history.maxGeneration, isLate);
    history.invariants.forEach(invariant -> invariant.recordAttempt(attempt));
    return attempt;
  }

  /** Throws {@link InvariantViolation} if {@code response} contradicts the history so far. */
  public void checkResponse(Attempt attempt, CellResponse response) {
    CellHistory history = getHistory(attempt.operation().cell());
    history.invariants.forEach(invariant -> invariant.checkResponse(attempt, response));
    history.maxVersion = Math.max(history.maxVersion, response.getReply().getVersion());
    history.maxGeneration = Math.max(history.maxGeneration, response.getReply().getGeneration());
  }

  /** Returns whether every shard remembers idempotency keys after their replies have expired. */
  public boolean remembersKeys() {
    return isFinalized;
  }

  /** Returns the highest version of {@code cell} in any reply so far. */
  public long getLatestVersion(CellName cell) {
    return getHistory(cell).maxVersion;
  }

  private CellHistory getHistory(CellName cell) {
    return histories.computeIfAbsent(cell, _ -> new CellHistory(cell, testCell, isFinalized));
  }

  private static final class CellHistory {
    final List<HistoryInvariant> invariants = new ArrayList<>();
    long maxVersion;
    long maxGeneration;

    CellHistory(CellName cell, TestCell testCell, boolean isFinalized) {
      invariants.add(new ExpectedErrors());
      invariants.add(new TotalOrder(cell, testCell, invariants));
      invariants.add(new RealTimeOrder());
      invariants.add(new StateMatchesModel());
      invariants.add(new ExactlyOnce());
      invariants.add(new RefusalsNeverApplied());
      invariants.add(new FailuresAreFinal(isFinalized));
      invariants.add(new PreconditionsHold());
      invariants.add(new LateRepeats());
      invariants.add(new MonotonicGenerations());
    }
  }
}
