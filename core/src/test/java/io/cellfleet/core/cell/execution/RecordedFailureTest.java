package io.cellfleet.core.cell.execution;

import static io.cellfleet.core.testing.TestFleet.buildCommand;
import static io.cellfleet.core.testing.TestFleet.buildQuery;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellError;
import io.cellfleet.core.proto.CellReply;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.spi.PeerResult;
import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A command fails, and a delayed attempt arrives once its method would succeed. */
class RecordedFailureTest {
  private final TestFleet fleet = new TestFleet();
  private final CellRequest.Builder command = buildCommand("cell").setIdempotencyKey("key");

  @AfterEach
  void checkInvariants() {
    assertThat(fleet.environment.invariantViolations).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "INVALID_ARGUMENT, invalid_argument",
    "TOO_LARGE, cell_too_large",
    "CELL_FAILED, cell_exception",
    "CELL_FAILED, cell_timeout"
  })
  void replaysFinalFailureAfterCrash(ErrorKind kind, String code) {
    TestNode node = fleet.startNode("first");
    CellError failure = sendFailingCommand(node, kind, code);
    node.kill();
    TestNode successor = fleet.startNode("successor");
    fleet.runSeconds(10);

    CellResponse delayed = successor.sendRequest(command);

    assertThat(failure.getRecorded()).isTrue();
    assertThat(failure.getReplayed()).isFalse();
    assertThat(delayed.getError()).isEqualTo(failure.toBuilder().setReplayed(true).build());
    assertThat(successor.sendRequest(buildQuery("cell")).getReply().getVersion()).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "CELL_FAILED, cell_quarantined",
    "DATA_CORRUPT, data_corrupt",
    "UNAVAILABLE, method_unavailable",
    "OVERLOADED, executor_overloaded"
  })
  void runsRepeatAfterTemporaryFailure(ErrorKind kind, String code) {
    assertRepeatRuns(fleet.startNode("node"), kind, code);
  }

  @Test
  void runsRepeatAfterFailureWhileFleetCanRollBack() {
    fleet.environment.postponesFinalization = true;

    assertRepeatRuns(fleet.startNode("node"), ErrorKind.CELL_FAILED, "cell_exception");
  }

  @Test
  void recordsExceptionButNoInvalidArgumentDuringDeploy() {
    TestNode node = fleet.startNode("old");
    fleet.appVersion = "v2";
    fleet.startNode("new");

    assertRepeatRuns(node, ErrorKind.INVALID_ARGUMENT, "invalid_argument");
    command.setIdempotencyKey("other key");
    assertThat(sendFailingCommand(node, ErrorKind.CELL_FAILED, "cell_exception").getRecorded())
        .isTrue();
  }

  @Test
  void recordsNoFailureOfCommandWithoutKey() {
    command.clearIdempotencyKey();

    assertRepeatRuns(fleet.startNode("node"), ErrorKind.CELL_FAILED, "cell_exception");
  }

  @Test
  void refusesKeyOfFailureWithAnotherArgument() {
    TestNode node = fleet.startNode("node");
    sendFailingCommand(node, ErrorKind.INVALID_ARGUMENT, "invalid_argument");

    assertThat(
            node.sendRequest(command.setArgument(ByteString.copyFromUtf8("corrected")))
                .getError()
                .getKind())
        .isEqualTo(ErrorKind.KEY_REUSED);
  }

  @Test
  void reportsOldFailureAsNotApplied() {
    TestNode node = fleet.startNode("node");
    sendFailingCommand(node, ErrorKind.CELL_FAILED, "cell_exception");
    fleet.runSeconds(600);

    CellError error = node.sendRequest(command).getError();

    assertThat(error.getKind()).isEqualTo(ErrorKind.OUTCOME_EXPIRED);
    assertThat(error.getApplied()).isFalse();
  }

  @Test
  void recordsRefusalOfEntryNodeForAttemptThatFindsItsMethod() {
    TestNode node = fleet.startNode("node");

    CellError refusal = node.sendRequest(addRefusal(command)).getError();

    assertThat(refusal.getRecorded()).isTrue();
    assertThat(node.sendRequest(command).getError().getCode()).isEqualTo("unknown_method");
  }

  @Test
  void replaysAppliedCommandAfterItsMethodWasRemoved() {
    TestNode node = fleet.startNode("node");
    node.sendRequest(command);

    CellReply replay = node.sendRequest(addRefusal(command)).getReply();

    assertThat(replay.getReplayed()).isTrue();
    assertThat(replay.getVersion()).isEqualTo(1);
  }

  @Test
  void marksNoReplayIfEntryNodeRepeatedLostForward() {
    TestNode entry = fleet.startNode("entry");
    fleet.startNode("owner");
    fleet.runSeconds(30);
    command.setId(fleet.findCellOwnedBy("owner", entry));
    var forwardCount = new AtomicInteger();
    entry.transport =
        (target, request) ->
            request.hasForward() && forwardCount.incrementAndGet() == 1
                ? fleet
                    .deliverCall(target, request)
                    .thenApply(_ -> new PeerResult.Indeterminate("lost"))
                : fleet.deliverCall(target, request);

    CellError failure = sendFailingCommand(entry, ErrorKind.CELL_FAILED, "cell_exception");

    assertThat(forwardCount).hasValue(2);
    assertThat(failure.getRecorded()).isTrue();
    assertThat(failure.getReplayed()).isFalse();
  }

  private void assertRepeatRuns(TestNode node, ErrorKind kind, String code) {
    assertThat(sendFailingCommand(node, kind, code).getRecorded()).isFalse();
    assertThat(node.sendRequest(command).getReply().getVersion()).isEqualTo(1);
  }

  private CellError sendFailingCommand(TestNode node, ErrorKind kind, String code) {
    var workingMethod = fleet.cellMethod;
    fleet.cellMethod =
        (_, _) ->
            new ExecutionResult.Failed(CellErrors.buildResponse(kind, code, "détail").getError());
    CellError error = node.sendRequest(command).getError();
    fleet.cellMethod = workingMethod;
    assertThat(error.getCode()).isEqualTo(code);
    return error;
  }

  private static CellRequest.Builder addRefusal(CellRequest.Builder request) {
    return request
        .clone()
        .setRefusal(
            CellErrors.buildResponse(ErrorKind.UNKNOWN_METHOD, "unknown_method", "").getError());
  }
}
