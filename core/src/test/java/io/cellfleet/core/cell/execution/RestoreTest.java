package io.cellfleet.core.cell.execution;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.FleetNode;
import io.cellfleet.core.cell.routing.ClientRequest;
import io.cellfleet.core.proto.CellReply;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.ForwardRequest;
import io.cellfleet.core.proto.PeerRequest;
import io.cellfleet.core.proto.PeerResponse;
import io.cellfleet.core.proto.RestorePhase;
import io.cellfleet.core.proto.RestoreStep;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.spi.PeerAddress;
import io.cellfleet.core.storage.state.ApplicationState;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.CellState;
import io.cellfleet.core.testing.TestEnvironment;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class RestoreTest {
  private final TestEnvironment environment = new TestEnvironment(1);
  private final FleetNode node = environment.startNode(64 << 20, environment.services.executor());

  @Test
  void repeatedRestoreDoesNotUndoLaterWrite() {
    CellRequest.Builder restore = buildRestore(10).setIdempotencyKey("restore");
    assertThat(sendRequest(restore).getVersion()).isEqualTo(1);
    sendRequest(buildCommand().setMethod("later"));

    assertThat(sendRequest(restore).getReplayed()).isTrue();

    CellReply dryRun = sendRequest(buildRestore(10).setCommand(false));
    assertThat(dryRun.getBody().toStringUtf8()).isEqualTo("1");
    assertThat(dryRun.getVersion()).isEqualTo(2);
  }

  @Test
  void refusesRequestThatArrivesAfterItsDeadline() {
    ClientRequest restore =
        ClientRequest.of(buildRestore(10).build()).withMaxDeadline(node.getDateSeconds() + 3);
    sendRequest(buildCommand().setMethod("later"));

    var response = node.handleClientRequest(restore, 0);
    environment.loop.runFor(Duration.ofSeconds(5));

    assertThat(response.resultNow().outcome().getError().getCode()).isEqualTo("request_expired");
    assertThat(sendRequest(buildRestore(10).setCommand(false)).getVersion()).isEqualTo(1);
  }

  @Test
  void ownerWithLaggingDateRefusesExpiredRestoreAfterLaterOne() throws IOException {
    long generation = sendRequest(buildCommand().setMethod("first")).getGeneration();
    long oldDeadlineSeconds = node.getDateSeconds() + 12;
    long newDeadlineSeconds =
        oldDeadlineSeconds + 1 + RequestDeadline.STORE_DATE_TIMEOUT.toSeconds();
    assertThat(forwardRestore("new", generation, newDeadlineSeconds).hasReply()).isTrue();

    CellResponse delayed = forwardRestore("old", generation, oldDeadlineSeconds);

    assertThat(delayed.getError().getCode()).isEqualTo("request_expired");
  }

  @Test
  void keepsIdempotencyRecordsOfEarlierCommands() {
    CellRequest.Builder command = buildCommand().setMethod("earlier").setIdempotencyKey("earlier");
    sendRequest(command);

    assertThat(sendRequest(buildRestore(10)).getVersion()).isEqualTo(2);

    assertThat(sendRequest(command).getReplayed()).isTrue();
  }

  @Test
  void admitsCellAboveLimitOfRequestBytes() {
    assertThat(sendRequest(buildRestore(10 << 20)).getVersion()).isEqualTo(1);
  }

  @Test
  void lockedCellReplaysEarlierCommandAndRecordsNoRefusal() {
    CellRequest.Builder earlier = buildCommand().setMethod("earlier").setIdempotencyKey("earlier");
    CellRequest.Builder later = buildCommand().setMethod("later").setIdempotencyKey("later");
    sendRequest(earlier);
    sendRequest(buildStep(1, RestorePhase.RESTORE_LOCKED));

    assertThat(sendRequest(earlier).getReplayed()).isTrue();
    assertThat(sendFailingRequest(later)).isEqualTo("cell_restoring");
    assertThat(sendFailingRequest(buildCommand().setCommand(false))).isEqualTo("cell_restoring");

    sendRequest(buildStep(1, RestorePhase.RESTORE_UNLOCKED));
    assertThat(sendRequest(later).getReplayed()).isFalse();
  }

  @Test
  void refusesEveryDelayedStepAndReplacementAfterUnlock() {
    sendRequest(buildStep(2, RestorePhase.RESTORE_LOCKED));
    sendRequest(buildStep(2, RestorePhase.RESTORE_UNLOCKED));

    assertThat(
            List.of(
                buildStep(1, RestorePhase.RESTORE_LOCKED),
                buildStep(2, RestorePhase.RESTORE_LOCKED),
                buildStep(2, RestorePhase.RESTORE_REPLACED),
                buildRestore(10)))
        .map(this::sendFailingRequest)
        .containsOnly("restore_superseded");
  }

  @Test
  void delayedUnlockKeepsLockOfLaterRun() {
    sendRequest(buildStep(2, RestorePhase.RESTORE_LOCKED));

    sendRequest(buildStep(1, RestorePhase.RESTORE_UNLOCKED));

    assertThat(sendFailingRequest(buildCommand())).isEqualTo("cell_restoring");
  }

  /** Returns the error's code. */
  private String sendFailingRequest(CellRequest.Builder request) {
    var response = node.handleClientRequest(request.build());
    environment.loop.runFor(Duration.ofSeconds(5));
    return response.resultNow().getError().getCode();
  }

  private static CellRequest.Builder buildStep(long number, RestorePhase phase) {
    return buildCommand()
        .setRestoreStep(RestoreStep.newBuilder().setNumber(number).setPhase(phase));
  }

  private CellReply sendRequest(CellRequest.Builder request) {
    var response = node.handleClientRequest(request.build());
    environment.loop.runFor(Duration.ofSeconds(5));
    assertThat(response.resultNow().hasReply()).as("%s", response.resultNow().getError()).isTrue();
    return response.resultNow().getReply();
  }

  private CellResponse forwardRestore(String key, long generation, long deadlineDateSeconds)
      throws IOException {
    PeerAddress address = node.getPeerAddress().orElseThrow();
    var response =
        node.handlePeerRequest(
            PeerRequest.newBuilder()
                .setReceiver(address.incarnation())
                .setSender(address.incarnation())
                .setForward(
                    ForwardRequest.newBuilder()
                        .setRequest(buildRestore(10).setIdempotencyKey(key))
                        .setCellHash(CellId.computeHash("cart", "alice"))
                        .setGeneration(generation)
                        .setDeadlineDateSeconds(deadlineDateSeconds))
                .build()
                .toByteString());
    environment.loop.runFor(Duration.ofSeconds(1));
    return PeerResponse.parseFrom(response.resultNow()).getForward().getResponse();
  }

  private static CellRequest.Builder buildRestore(int valueBytes) {
    var write =
        new ExecutionResult.Returned(
            ByteString.EMPTY,
            Map.of(
                ByteString.copyFromUtf8("key"),
                Optional.of(ByteString.copyFrom(new byte[valueBytes]))));
    return buildCommand()
        .setRestore(true)
        .setArgument(
            ApplicationState.extractRun(
                new CellState(
                    1, CellState.EMPTY.data().applyResult(write), CellState.EMPTY.replies(), 0)));
  }

  private static CellRequest.Builder buildCommand() {
    return CellRequest.newBuilder().setType("cart").setId("alice").setCommand(true);
  }
}
