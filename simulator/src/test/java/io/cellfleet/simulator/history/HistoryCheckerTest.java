package io.cellfleet.simulator.history;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellError;
import io.cellfleet.core.proto.CellReply;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.spi.StateSnapshot;
import io.cellfleet.simulator.history.Operation.Kind;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Plays the part of a faulty fleet, to show that each history invariant can fail. */
class HistoryCheckerTest {
  private static final ByteString KEY = ByteString.copyFromUtf8("key");

  private final TestCell testCell = new TestCell();
  private final HistoryChecker checker = new HistoryChecker(testCell);
  private final Replica owner = new Replica("n0", 1);
  private int operationCount;

  @Test
  void acceptsWritesWhoseResponsesWereLost() {
    assertThatCode(
            () -> {
              Attempt lost = startAttempt(Kind.WRITE);
              CellResponse recorded = owner.execute(lost);
              checker.checkResponse(lost, createError(ErrorKind.OUTCOME_UNKNOWN));
              owner.execute(startAttempt(Kind.WRITE));
              owner.serve(Kind.QUERY);
              checker.checkResponse(
                  checker.startAttempt(lost.operation()),
                  recorded.toBuilder()
                      .setReply(recorded.getReply().toBuilder().setReplayed(true))
                      .build());
            })
        .doesNotThrowAnyException();
  }

  @Test
  void detectsWriteThatReplacesAnAcknowledgedOne() {
    owner.serve(Kind.WRITE);
    assertViolation(TotalOrder.class, () -> new Replica("n1", 2).serve(Kind.WRITE));
  }

  @Test
  void detectsSkippedVersion() {
    owner.version++;
    assertViolation(TotalOrder.class, () -> owner.serve(Kind.WRITE));
  }

  @Test
  void detectsReadFromFormerOwner() {
    new Replica("n1", 2).serve(Kind.WRITE);
    assertViolation(RealTimeOrder.class, () -> owner.serve(Kind.QUERY));
  }

  @Test
  void detectsLostKey() {
    owner.serve(Kind.WRITE);
    owner.entries.remove(KEY);
    assertViolation(StateMatchesModel.class, () -> owner.serve(Kind.QUERY));
  }

  @Test
  void detectsRetryThatIsAppliedAgain() {
    Attempt attempt = startAttempt(Kind.WRITE);
    owner.execute(attempt);
    owner.execute(checker.startAttempt(attempt.operation()));
    assertViolation(ExactlyOnce.class, () -> owner.serve(Kind.QUERY));
  }

  @Test
  void detectsDelayedAttemptThatIsAppliedAfterRejection() {
    Attempt delayed = startAttempt(Kind.WRITE);
    CellResponse.Builder rejection = owner.execute(startAttempt(Kind.QUERY)).toBuilder();
    rejection.getReplyBuilder().setRejected(true);
    checker.checkResponse(checker.startAttempt(delayed.operation()), rejection.build());
    owner.execute(delayed);
    assertViolation(ExactlyOnce.class, () -> owner.serve(Kind.QUERY));
  }

  @Test
  void detectsEmptyCommandThatRunsAgain() {
    Attempt first = startAttempt(Kind.EMPTY_COMMAND);
    checker.checkResponse(first, owner.execute(first));
    Attempt repeat = checker.startAttempt(first.operation());
    assertViolation(ExactlyOnce.class, () -> checker.checkResponse(repeat, owner.execute(repeat)));
  }

  @Test
  void detectsAcknowledgementWithReplyOfAnotherWrite() {
    Attempt dropped = startAttempt(Kind.WRITE);
    CellResponse otherResponse = owner.execute(startAttempt(Kind.WRITE));
    assertViolation(ExactlyOnce.class, () -> checker.checkResponse(dropped, otherResponse));
  }

  @Test
  void detectsWriteAppliedAfterItsRefusal() {
    Attempt attempt = startAttempt(Kind.WRITE);
    checker.checkResponse(attempt, createError(ErrorKind.UNAVAILABLE));
    owner.execute(attempt);
    assertViolation(RefusalsNeverApplied.class, () -> owner.serve(Kind.QUERY));
  }

  @Test
  void detectsRefusalOfVisibleWrite() {
    Attempt attempt = startAttempt(Kind.WRITE);
    owner.execute(attempt);
    owner.serve(Kind.QUERY);
    assertViolation(
        RefusalsNeverApplied.class,
        () -> checker.checkResponse(attempt, createError(ErrorKind.OVERLOADED)));
  }

  @Test
  void detectsDecreasingGeneration() {
    owner.serve(Kind.QUERY);
    assertViolation(MonotonicGenerations.class, () -> new Replica("n0", 0).serve(Kind.QUERY));
  }

  @Test
  void detectsTwoOwnersOfOneGeneration() {
    owner.serve(Kind.QUERY);
    assertViolation(MonotonicGenerations.class, () -> new Replica("n1", 1).serve(Kind.QUERY));
  }

  @Test
  void detectsAcceptedKeyReuse() {
    assertViolation(ExpectedErrors.class, () -> owner.serve(Kind.KEY_REUSE));
  }

  @Test
  void detectsPermanentErrorForValidWrite() {
    assertViolation(
        ExpectedErrors.class,
        () -> checker.checkResponse(startAttempt(Kind.WRITE), createError(ErrorKind.TOO_LARGE)));
  }

  @Test
  void detectsUnrecordedFinalFailure() {
    assertViolation(
        FailuresAreFinal.class,
        () ->
            checker.checkResponse(
                startAttempt(Kind.FAILING_COMMAND), createError(ErrorKind.CELL_FAILED)));
  }

  @Test
  void detectsDelayedAttemptThatIsAppliedAfterRecordedFailure() {
    Attempt delayed = startVersionedWrite(0);
    CellResponse.Builder failure = createError(ErrorKind.PRECONDITION_FAILED).toBuilder();
    failure.getErrorBuilder().setRecorded(true);
    checker.checkResponse(checker.startAttempt(delayed.operation()), failure.build());
    owner.execute(delayed);
    assertViolation(FailuresAreFinal.class, () -> owner.serve(Kind.QUERY));
  }

  @Test
  void detectsWriteOnAnotherVersionThanExpected() {
    owner.serve(Kind.WRITE);
    owner.execute(startVersionedWrite(0));
    assertViolation(PreconditionsHold.class, () -> owner.serve(Kind.QUERY));
  }

  private Attempt startVersionedWrite(long expectedVersion) {
    return checker.startAttempt(createOperation(Kind.WRITE).withExpectedVersion(expectedVersion));
  }

  private Attempt startAttempt(Kind kind) {
    return checker.startAttempt(createOperation(kind));
  }

  private Operation createOperation(Kind kind) {
    int id = operationCount++;
    var mutations = Map.of(KEY, Optional.of(ByteString.copyFromUtf8("value" + id)));
    return new Operation(id, new CellName("a", "c0"), kind, "k" + id, mutations, 0);
  }

  private static CellResponse createError(ErrorKind kind) {
    return CellResponse.newBuilder().setError(CellError.newBuilder().setKind(kind)).build();
  }

  private static void assertViolation(Class<?> invariant, Runnable action) {
    assertThatThrownBy(action::run)
        .isInstanceOf(InvariantViolation.class)
        .hasMessageStartingWith(invariant.getSimpleName());
  }

  /** One node's copy of the cell, which starts empty. */
  private final class Replica implements StateSnapshot {
    final NavigableMap<ByteString, ByteString> entries =
        new TreeMap<>(ByteString.unsignedLexicographicalComparator());
    final String nodeId;
    final long generation;
    long version;

    Replica(String nodeId, long generation) {
      this.nodeId = nodeId;
      this.generation = generation;
    }

    void serve(Kind kind) {
      Attempt attempt = startAttempt(kind);
      checker.checkResponse(attempt, execute(attempt));
    }

    CellResponse execute(Attempt attempt) {
      var result =
          (ExecutionResult.Returned) testCell.execute(attempt.operation().toRequest(), this);
      result.mutations().forEach((key, value) -> entries.put(key, value.orElseThrow()));
      version += result.mutations().isEmpty() ? 0 : 1;
      return CellResponse.newBuilder()
          .setReply(
              CellReply.newBuilder()
                  .setBody(result.body())
                  .setVersion(version)
                  .setGeneration(generation)
                  .setOwnerNodeId(nodeId))
          .build();
    }

    @Override
    public ByteString get(ByteString key) {
      return entries.get(key);
    }

    @Override
    public Iterator<Map.Entry<ByteString, ByteString>> scanBefore(ByteString toKey) {
      return entries.headMap(toKey, false).descendingMap().entrySet().iterator();
    }

    @Override
    public Iterator<Map.Entry<ByteString, ByteString>> scanFrom(ByteString fromKey) {
      return entries.tailMap(fromKey).entrySet().iterator();
    }
  }
}
