package io.cellfleet.bench.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellfleet.bench.check.CheckResult.Violation;
import io.cellfleet.bench.history.AttemptRecord;
import io.cellfleet.bench.history.AttemptRecord.Reply;
import io.cellfleet.bench.history.Event;
import io.cellfleet.bench.history.EventType;
import io.cellfleet.bench.history.HistoryWriter;
import io.cellfleet.bench.history.Json;
import io.cellfleet.bench.history.Operation;
import io.cellfleet.bench.history.Operation.Origin;
import io.cellfleet.client.Outcome.FailureKind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each history concerns one inventory cell, and its times are in seconds. */
class HistoryCheckerTest {
  private static final long SECOND_US = 1_000_000;

  @TempDir Path directory;
  private final List<Operation> operations = new ArrayList<>();
  private final List<Event> events = new ArrayList<>();
  private long generation = 1;
  private String owner = "node1";

  @Test
  void acceptsConcurrentWritesInEitherOrder() throws Exception {
    addStock("a", 5, createSuccess(0, 4, 2, 12));
    addStock("b", 7, createSuccess(1, 3, 1, 7));
    getStock(Origin.LOAD, createSuccess(2, 5, 0, 0));
    getStock(Origin.READ_BACK, createSuccess(6, 7, 2, 12));
    addEvent(8, EventType.READ_BACK_COMPLETED, "");
    assertViolations();
  }

  @Test
  void detectsWriteLostBeforeReadBack() throws Exception {
    addStock("a", 5, createSuccess(0, 1, 1, 5));
    getStock(Origin.READ_BACK, createSuccess(2, 3, 0, 0));
    assertThat(assertViolations(Rule.READ_BACK_STATE).formatText())
        .containsPattern("Promise 1 .* BROKEN")
        .containsPattern("Promise 5 .* not checked");
  }

  @Test
  void detectsWrongContentInReadBack() throws Exception {
    addStock("a", 5, createSuccess(0, 1, 1, 5));
    getStock(Origin.READ_BACK, createSuccess(2, 3, 1, 4));
    assertViolations(Rule.READ_BACK_STATE);
  }

  @Test
  void detectsCellMissingFromReadBack() throws Exception {
    addStock("a", 5, createSuccess(0, 1, 1, 5));
    addEvent(2, EventType.READ_BACK_COMPLETED, "");
    assertViolations(Rule.READ_BACK_COVERAGE);
  }

  @Test
  void detectsOverwrittenVersion() throws Exception {
    addStock("a", 5, createSuccess(0, 2, 1, 5));
    addStock("b", 7, createSuccess(1, 3, 1, 7));
    assertViolations(Rule.UNIQUE_VERSION);
  }

  @Test
  void detectsRetryThatIsAppliedTwice() throws Exception {
    addStock("a", 5, createError(0, 1, 504), createSuccess(2, 3, 2, 10));
    assertViolations(Rule.GAPLESS_VERSIONS);
  }

  @Test
  void detectsRepeatWithAnotherVersion() throws Exception {
    addStock("a", 5, createSuccess(0, 1, 1, 5));
    addStock("a", 5, createSuccess(2, 3, 2, 10));
    assertViolations(Rule.EXACTLY_ONCE);
  }

  @Test
  void acceptsReplayedRejectionOfEarlierVersionFromLaterGeneration() throws Exception {
    addStock("a", 5, createSuccess(2, 3, 1, 5));
    generation = 2;
    reserveStock(createError(0, 1, 504), createRecordedRejection(4, 5, /* replayed= */ true));
    assertViolations();
  }

  @Test
  void detectsStaleRejectionThatIsNoReplay() throws Exception {
    addStock("a", 5, createSuccess(2, 3, 1, 5));
    reserveStock(createError(0, 1, 504), createRecordedRejection(4, 5, /* replayed= */ false));
    assertViolations(Rule.READ_ORDER);
  }

  @Test
  void detectsDelayedAttemptThatIsAppliedAfterRecordedRejection() throws Exception {
    reserveStock(createError(0, 1, 504), createRecordedRejection(2, 3, /* replayed= */ false));
    addStock("a", 5, createSuccess(4, 5, 1, 5));
    getStock(Origin.LOAD, createSuccess(6, 7, 2, 4));
    assertViolations(Rule.GAPLESS_VERSIONS);
  }

  @Test
  void detectsRepeatThatSucceedsAfterRecordedRejection() throws Exception {
    addStock("a", 5, createSuccess(2, 3, 1, 5));
    reserveStock(createRecordedRejection(0, 1, /* replayed= */ false), createSuccess(4, 5, 2, 4));
    assertViolations(Rule.EXACTLY_ONCE);
  }

  @Test
  void detectsWritesOrderedAgainstRealTime() throws Exception {
    addStock("a", 5, createSuccess(0, 1, 2, 12));
    addStock("b", 7, createSuccess(2, 3, 1, 7));
    assertViolations(Rule.WRITE_ORDER);
  }

  @Test
  void detectsReadThatMissesAcknowledgedWrite() throws Exception {
    addStock("a", 5, createSuccess(0, 1, 1, 5));
    getStock(Origin.LOAD, createSuccess(2, 3, 0, 0));
    assertViolations(Rule.READ_ORDER);
  }

  @Test
  void detectsReadThatMissesWhatEarlierReadSaw() throws Exception {
    addStock("a", 5, createError(0, 9, 504));
    getStock(Origin.LOAD, createSuccess(1, 2, 1, 5));
    getStock(Origin.LOAD, createSuccess(3, 4, 0, 0));
    assertViolations(Rule.READ_ORDER);
  }

  @Test
  void detectsWrongResponseBody() throws Exception {
    addStock("a", 5, createSuccess(0, 1, 1, 6));
    assertViolations(Rule.MODEL_RESPONSE);
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "1, 5", "1, 7", "2, 12"})
  void acceptsAnySubsetOfUnknownOutcomes(long version, long available) throws Exception {
    addStock("a", 5, createError(0, 1, 504));
    addStock("b", 7, createError(0, 1, 504));
    getStock(Origin.LOAD, createSuccess(2, 3, version, available));
    assertViolations();
  }

  @Test
  void detectsStateThatNoUnknownOutcomeExplains() throws Exception {
    addStock("a", 5, createError(0, 1, 504));
    addStock("b", 7, createError(4, 5, 504));
    getStock(Origin.LOAD, createSuccess(2, 3, 1, 7));
    assertViolations(Rule.MODEL_RESPONSE);
  }

  @Test
  void failsWhenUnknownOutcomesAreTooManyToSearch() throws Exception {
    for (int index = 1; index <= 40; index++) {
      addStock("key" + index, index, createError(0, 1, 504));
    }
    getStock(Origin.LOAD, createSuccess(2, 3, 20, 400));
    CheckResult result = checkHistory();
    assertThat(result.undecidedCells()).containsExactly("inventory/i1");
    assertThat(result.isValid()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {429, 503})
  void detectsRefusedCommandThatWasApplied(int status) throws Exception {
    addStock("a", 5, createError(0, 1, status));
    getStock(Origin.LOAD, createSuccess(2, 3, 1, 5));
    assertViolations(Rule.REFUSAL_NOT_APPLIED);
  }

  @Test
  void detectsRefusedAttemptThatWasVisibleBeforeItsRetry() throws Exception {
    addStock("a", 5, createError(0, 1, 503), createSuccess(4, 5, 1, 5));
    getStock(Origin.LOAD, createSuccess(2, 3, 1, 5));
    assertViolations(Rule.REFUSAL_NOT_APPLIED);
  }

  @Test
  void detectsRefusedAttemptWhoseResultItsRetryReplays() throws Exception {
    addStock("a", 5, createError(0, 1, 504), createError(2, 3, 503), createReplay(4, 5, 1, 5));
    assertViolations();
    addStock("b", 7, createError(6, 7, 503), createReplay(8, 9, 2, 12));
    assertViolations(Rule.REFUSAL_NOT_APPLIED);
  }

  @Test
  void detectsWriteByFormerOwner() throws Exception {
    generation = 2;
    addStock("a", 5, createSuccess(0, 1, 1, 5));
    generation = 1;
    addStock("b", 7, createSuccess(2, 3, 2, 12));
    assertViolations(Rule.GENERATION_ORDER);
  }

  @Test
  void detectsFormerOwnersWriteAfterConcurrentReadOfSuccessor() throws Exception {
    addStock("a", 5, createSuccess(0, 3, 1, 5));
    generation = 2;
    getStock(Origin.LOAD, createSuccess(1, 2, 0, 0));
    assertViolations(Rule.GENERATION_ORDER);
  }

  @Test
  void detectsReadByFormerOwner() throws Exception {
    getStock(Origin.LOAD, createSuccess(2, 3, 0, 0));
    generation = 2;
    getStock(Origin.LOAD, createSuccess(0, 1, 0, 0));
    assertViolations(Rule.CURRENT_OWNER_READ);
  }

  @Test
  void acceptsDeduplicatedReplyFromLaterGeneration() throws Exception {
    addStock("b", 7, createSuccess(1, 2, 2, 12));
    generation = 2;
    owner = "node2";
    addStock("a", 5, createSuccess(0, 3, 1, 5));
    addStock("b", 7, createSuccess(4, 5, 2, 12));
    assertViolations();
  }

  @Test
  void detectsTwoOwnersInOneGeneration() throws Exception {
    getStock(Origin.LOAD, createSuccess(0, 1, 0, 0));
    owner = "node2";
    getStock(Origin.LOAD, createSuccess(2, 3, 0, 0));
    assertViolations(Rule.SINGLE_OWNER);
  }

  @Test
  void checksVersionsButNotGenerationsOfWorkerd() throws Exception {
    addEvent(0, EventType.WORKERD_SELECTED, "");
    addStock("a", 5, createSuccess(0, 1, 1, 5));
    owner = "node2";
    getStock(Origin.LOAD, createSuccess(2, 22, 1, 5));
    assertViolations();
    getStock(Origin.LOAD, createSuccess(23, 24, 0, 0));
    assertViolations(Rule.READ_ORDER);
  }

  @Test
  void detectsFleetThatRefusesEveryRequest() throws Exception {
    addStock("a", 5, createError(0, 1, 503));
    assertViolations(Rule.SOME_REQUEST_SERVED);
    getStock(Origin.READ_BACK, createSuccess(2, 3, 0, 0));
    assertViolations(Rule.SOME_REQUEST_SERVED);
  }

  @Test
  void acceptsNewFleetIdOnlyAfterAllNodesHaveStopped() throws Exception {
    addEvent(0, EventType.READY, "");
    events.add(new Event(0, EventType.READY, "node1", "", Map.of()));
    addEvent(1, EventType.KILLED, "");
    addEvent(3, EventType.READY, "");
    addStock("a", 5, createError(4, 5, 421), createSuccess(6, 7, 1, 5));
    assertViolations(Rule.PERMITTED_STATUS);

    events.add(new Event(2 * SECOND_US, EventType.KILLED, "node1", "", Map.of()));
    assertViolations();

    addStock("b", 5, createError(40, 41, 421), createSuccess(42, 43, 2, 10));
    assertViolations(Rule.PERMITTED_STATUS);
  }

  @Test
  void acceptsAbandonedAttemptOnlyAfterAnotherWasAnswered() throws Exception {
    var abandoned =
        new AttemptRecord("node0", 0, 2 * SECOND_US, 0, FailureKind.ABANDONED, "", null);
    addStock("a", 5, abandoned, createSuccess(1, 2, 1, 5));
    assertViolations();

    addStock("b", 5, abandoned, createError(1, 2, 503));
    assertViolations(Rule.RESPONSE_DEADLINE);
  }

  @Test
  void detectsForbiddenStatus() throws Exception {
    getStock(Origin.LOAD, createSuccess(0, 1, 0, 0));
    getStock(Origin.LOAD, createError(0, 1, 500));
    assertViolations(Rule.PERMITTED_STATUS);
  }

  @Test
  void acceptsLateAnswerOnlyWhileEntryNodeIsPaused() throws Exception {
    getStock(Origin.LOAD, createSuccess(0, 1, 0, 0));
    addEvent(1, EventType.PAUSED, "");
    addEvent(11, EventType.RESUMED, "");
    getStock(Origin.LOAD, createError(0, 12, 503));
    assertViolations();
    getStock(Origin.LOAD, createError(20, 31, 503));
    assertViolations(Rule.RESPONSE_DEADLINE);
  }

  @Test
  void acceptsLateAnswerOfUnresponsiveNodeOnlyIfItLostItsLease() throws Exception {
    addEvent(0, EventType.INCARNATION, "incarnation1");
    getStock(Origin.LOAD, createSuccess(0, 1, 0, 0));
    addEvent(2, EventType.UNRESPONSIVE, "");
    getStock(Origin.LOAD, createError(3, 14, 503));
    assertViolations();
    addEvent(16, EventType.READY, "");
    assertViolations(Rule.RESPONSE_DEADLINE);
    addEvent(15, EventType.INCARNATION, "incarnation2");
    assertViolations();
  }

  @Test
  void detectsConnectionThatRunningNodeDropped() throws Exception {
    getStock(Origin.LOAD, createSuccess(0, 1, 0, 0));
    getStock(
        Origin.LOAD, new AttemptRecord("node0", 0, 1, 0, FailureKind.CONNECTION_LOST, null, null));
    assertViolations(Rule.RESPONSE_DEADLINE);
  }

  @Test
  void detectsRequestThatNeverCompletedEvenIfNodeWasKilled() throws Exception {
    getStock(Origin.LOAD, createSuccess(0, 1, 0, 0));
    addEvent(2, EventType.KILLED, "");
    getStock(
        Origin.LOAD,
        new AttemptRecord("", 0, 120 * SECOND_US, 0, FailureKind.CONNECTION_LOST, null, null));
    assertViolations(Rule.RESPONSE_DEADLINE);
  }

  @Test
  void acceptsUnfinishedDrainOnlyOfUnreachableNode() throws Exception {
    addEvent(0, EventType.DRAINING, "");
    addEvent(5, EventType.UNREACHABLE, "");
    addEvent(100, EventType.STEP_ENDED, "deploy");
    assertViolations();
    addEvent(50, EventType.DRAINING, "");
    addEvent(55, EventType.UNRESPONSIVE, "");
    assertViolations(Rule.DRAIN_DEADLINE);
  }

  @Test
  void detectsSlowDrain() throws Exception {
    addEvent(0, EventType.TERMINATED, "");
    addEvent(40, EventType.EXITED, "0");
    assertViolations();
    addEvent(50, EventType.TERMINATED, "");
    addEvent(91, EventType.STEP_ENDED, "deploy");
    assertViolations(Rule.DRAIN_DEADLINE);
  }

  @ParameterizedTest
  @CsvSource({"STARTED, 0", "TERMINATED, 1"})
  void detectsUnrequestedOrFailedExit(EventType precedingType, String exitCode) throws Exception {
    addEvent(0, precedingType, "");
    addEvent(1, EventType.EXITED, exitCode);
    assertViolations(Rule.CLEAN_EXIT);
  }

  @Test
  void detectsReadinessWithoutLease() throws Exception {
    addEvent(0, EventType.LEASE_MISSING, "incarnation1");
    assertViolations(Rule.READY_WITH_LEASE);
  }

  @Test
  void detectsReadinessWithFencedLeaseUnlessNodeWasPaused() throws Exception {
    addEvent(0, EventType.LEASE_FOUND, "incarnation1");
    addEvent(10, EventType.LEASE_ENDED, "incarnation1");
    addEvent(13, EventType.READY_AFTER_LEASE, "incarnation1");
    assertViolations();
    addEvent(14, EventType.READY_AFTER_LEASE, "incarnation1");
    assertViolations(Rule.UNREADY_DEADLINE);
    addEvent(11, EventType.PAUSED, "");
    addEvent(20, EventType.RESUMED, "");
    addEvent(24, EventType.READY_AFTER_LEASE, "incarnation1");
    assertViolations();
    addEvent(25, EventType.READY_AFTER_LEASE, "incarnation1");
    assertViolations(Rule.UNREADY_DEADLINE);
  }

  @Test
  void detectsReadinessWhileCutFromStore() throws Exception {
    addEvent(0, EventType.READY, "");
    addEvent(1, EventType.STORE_CUT, "");
    addEvent(4, EventType.UNREADY, "");
    addEvent(20, EventType.STORE_RESTORED, "");
    addEvent(21, EventType.READY, "");
    assertViolations();
    addEvent(10, EventType.READY, "");
    addEvent(11, EventType.UNREADY, "");
    assertViolations(Rule.READY_WITH_LEASE);
  }

  @Test
  void detectsEventWithWrongContentAndStaleFirstEvent() throws Exception {
    addStock("a", 5, createSuccess(0, 1, 1, 5));
    getStock(Origin.EVENT, createSuccess(2, 3, 0, 0));
    getStock(Origin.EVENT, createSuccess(0, 3, 1, 4));
    assertViolations(Rule.READ_ORDER, Rule.MODEL_RESPONSE);
  }

  @ParameterizedTest
  @CsvSource({"12, false", "13, true"})
  void detectsEventThatIsOverTenSecondsLate(long eventSeconds, boolean isLate) throws Exception {
    addStock("a", 5, createSuccess(1, 2, 1, 5));
    addSubscription(List.of(0L, 1L), List.of(0L, eventSeconds), createError(0, 30, 503));
    assertViolations(isLate ? new Rule[] {Rule.EVENT_DEADLINE} : new Rule[0]);
  }

  @Test
  void detectsMissingEventOnOpenStream() throws Exception {
    addStock("a", 5, createSuccess(1, 2, 1, 5));
    addSubscription(List.of(0L), List.of(0L), createError(0, 30, 503));
    assertViolations(Rule.EVENT_DEADLINE);
  }

  @Test
  void acceptsMissingEventIfStreamEndsOrLaterWriteRestoresResult() throws Exception {
    getStock(Origin.EVENT, createSuccess(0, 0, 0, 0));
    addStock("a", 1, createSuccess(1, 2, 1, 1));
    reserveStock(createSuccess(2, 2, 2, 0));
    addStock("b", 5, createSuccess(21, 22, 3, 5));
    addSubscription(
        List.of(0L, 3L), List.of(0L, 41L), createError(0, 30, 503), createError(40, 60, 503));
    assertViolations();
  }

  @Test
  void acceptsRepeatedEventVersionOnlyAfterReconnection() throws Exception {
    addSubscription(
        List.of(0L, 0L, 0L), List.of(0L, 3L, 4L), createError(0, 1, 503), createError(2, 5, 503));
    assertViolations(Rule.EVENT_ORDER);
  }

  @Test
  void acceptsDocumentedExample() throws Exception {
    List<String> lines =
        Files.readAllLines(Path.of("../docs/benchmarking.md")).stream()
            .filter(line -> line.startsWith("{\"cell\""))
            .toList();
    Files.write(directory.resolve("operations.jsonl"), lines);
    CheckResult result = HistoryChecker.checkHistory(directory, _ -> {});
    assertThat(result.operationCount()).isPositive();
    assertThat(result.violations()).isEmpty();
  }

  @Test
  void namesFileAndLineOfMalformedOperation() throws IOException {
    Files.writeString(directory.resolve("operations.jsonl"), "\n{\"cell\":\"cart/c1\"}\n");
    assertThatThrownBy(() -> HistoryChecker.checkHistory(directory, _ -> {}))
        .hasMessageContainingAll("line 2", "operations.jsonl", "method");
  }

  private AttemptRecord createSuccess(
      long startSeconds, long endSeconds, long version, long available) {
    return createSuccess(startSeconds, endSeconds, version, available, /* replayed= */ false);
  }

  private AttemptRecord createReplay(
      long startSeconds, long endSeconds, long version, long available) {
    return createSuccess(startSeconds, endSeconds, version, available, /* replayed= */ true);
  }

  private AttemptRecord createSuccess(
      long startSeconds, long endSeconds, long version, long available, boolean replayed) {
    var reply =
        new Reply(
            version,
            generation,
            owner,
            false,
            replayed,
            false,
            Json.createObject().put("available", available));
    return new AttemptRecord(
        "node0", startSeconds * SECOND_US, endSeconds * SECOND_US, 200, null, null, reply);
  }

  private static AttemptRecord createError(long startSeconds, long endSeconds, int status) {
    return new AttemptRecord(
        "node0", startSeconds * SECOND_US, endSeconds * SECOND_US, status, null, "error", null);
  }

  private AttemptRecord createRecordedRejection(
      long startSeconds, long endSeconds, boolean replayed) {
    var reply = new Reply(0, generation, owner, false, replayed, true, null);
    return new AttemptRecord(
        "node0",
        startSeconds * SECOND_US,
        endSeconds * SECOND_US,
        409,
        null,
        "insufficient_stock",
        reply);
  }

  private void reserveStock(AttemptRecord... attempts) {
    addCommand("reserveStock", "reservation", 1, attempts);
  }

  private void addStock(String key, long quantity, AttemptRecord... attempts) {
    addCommand("addStock", key, quantity, attempts);
  }

  private void addCommand(String method, String key, long quantity, AttemptRecord... attempts) {
    operations.add(
        new Operation(
            "inventory/i1",
            method,
            key,
            Json.createObject().put("quantity", quantity),
            Origin.LOAD,
            0,
            List.of(attempts)));
  }

  private void getStock(Origin origin, AttemptRecord attempt) {
    operations.add(
        new Operation(
            "inventory/i1", "getStock", null, Json.createObject(), origin, 0, List.of(attempt)));
  }

  private void addSubscription(
      List<Long> versions, List<Long> timesSeconds, AttemptRecord... connections) {
    List<Long> timesUs = timesSeconds.stream().map(seconds -> seconds * SECOND_US).toList();
    operations.add(
        new Operation(
            "inventory/i1",
            "getStock",
            null,
            Json.createObject(),
            Origin.SUBSCRIPTION,
            0,
            List.of(connections),
            new Operation.Events(versions, timesUs)));
  }

  private void addEvent(long timeSeconds, EventType type, String detail) {
    events.add(new Event(timeSeconds * SECOND_US, type, "node0", detail, Map.of()));
  }

  private CheckResult checkHistory() throws Exception {
    try (var history = new HistoryWriter(directory)) {
      operations.forEach(history::recordOperation);
      events.forEach(history::recordEvent);
    }
    return HistoryChecker.checkHistory(directory, _ -> {});
  }

  private CheckResult assertViolations(Rule... expectedRules) throws Exception {
    CheckResult result = checkHistory();
    assertThat(result.violations()).extracting(Violation::rule).containsExactly(expectedRules);
    assertThat(result.isValid()).isEqualTo(expectedRules.length == 0);
    return result;
  }
}
