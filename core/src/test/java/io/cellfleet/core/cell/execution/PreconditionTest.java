package io.cellfleet.core.cell.execution;

import static io.cellfleet.core.testing.TestFleet.buildCommand;
import static io.cellfleet.core.testing.TestFleet.buildQuery;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellReply;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.proto.OutboxEntry;
import io.cellfleet.core.proto.Precondition;
import io.cellfleet.core.proto.RestorePhase;
import io.cellfleet.core.proto.RestoreStep;
import io.cellfleet.core.proto.VersionSet;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.spi.StateSnapshot;
import io.cellfleet.core.storage.state.Outbox;
import io.cellfleet.core.storage.state.Transaction;
import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PreconditionTest {
  private static final VersionSet ANY = VersionSet.newBuilder().setAny(true).build();

  private final TestFleet fleet = new TestFleet();
  private final TestNode node;

  PreconditionTest() {
    fleet.cellMethod = PreconditionTest::runMethod;
    node = fleet.startNode("node");
  }

  @AfterEach
  void checkInvariants() {
    assertThat(fleet.environment.invariantViolations).isEmpty();
  }

  @Test
  void appliesOneOfConcurrentCommandsThatNameOneVersion() {
    List<CompletableFuture<CellResponse>> responses =
        IntStream.range(0, 20)
            .mapToObj(_ -> node.node.handleClientRequest(buildIfMatch("write", 0).build()))
            .toList();
    fleet.runSeconds(1);

    assertThat(responses)
        .map(CompletableFuture::resultNow)
        .map(response -> response.getError().getCode())
        .containsOnly("", "precondition_failed")
        .containsOnlyOnce("");
  }

  @Test
  void replaysConditionalCommandWhoseWriteMadeItsPreconditionFalse() {
    CellRequest.Builder command = buildIfMatch("write", 0).setIdempotencyKey("key");
    CellReply first = node.sendRequest(command).getReply();

    assertThat(node.sendRequest(command).getReply())
        .isEqualTo(first.toBuilder().setReplayed(true).build());
    assertThat(
            node.sendRequest(buildIfMatch("write", 1).setIdempotencyKey("key"))
                .getError()
                .getKind())
        .isEqualTo(ErrorKind.KEY_REUSED);
    assertThat(node.sendRequest(command.clearPrecondition()).getError().getKind())
        .isEqualTo(ErrorKind.KEY_REUSED);
  }

  @Test
  void refusesDelayedAttemptWhosePreconditionHasBecomeTrue() {
    CellRequest.Builder command = buildIfMatch("write", 1).setIdempotencyKey("key");
    assertRefused(command);
    sendCommand("write");

    assertRefused(command);
  }

  @Test
  void matchesAnyVersionOfList() {
    sendCommand("write");

    assertRefused(buildIfMatch("write", 0, 2));
    assertRefused(buildIfMatch("write"));
    assertAccepted(buildIfMatch("write", 0, 1, 2));
  }

  @Test
  void refusesVersionFromBeforeDeletionAfterPurgeAndRecreation() {
    long version = sendCommand("write");
    sendCommand("delete");
    fleet.runSeconds(900);
    sendCommand("write");

    assertRefused(buildIfMatch("write", version));
  }

  @Test
  void matchesWildcardOnlyWhileCellHasState() {
    var update =
        buildCommand("cell")
            .setMethod("write")
            .setPrecondition(Precondition.newBuilder().setIfMatch(ANY));
    var creation = update.clone().setPrecondition(Precondition.newBuilder().setIfNoneMatch(ANY));

    assertRefused(update);
    assertAccepted(creation);
    assertRefused(creation);
    assertAccepted(update);
    sendCommand("delete");
    assertRefused(update);
    assertAccepted(creation);
  }

  @Test
  void evaluatesPreconditionOfQuery() {
    sendCommand("write");

    assertRefused(buildIfMatch("read", 0).setCommand(false));
    assertAccepted(buildIfMatch("read", 1).setCommand(false));
  }

  @Test
  void acceptsVersionOfSenderAfterBookkeepingOfItsMessage() {
    long earlierVersion = sendCommand("write");
    long version = sendCommand("send");
    fleet.runSeconds(600);
    assertThat(node.sendRequest(buildQuery("cell")).getReply().getVersion()).isGreaterThan(version);

    assertRefused(buildIfMatch("write", earlierVersion));
    assertAccepted(buildIfMatch("send", version));
    assertRefused(buildIfMatch("write", version));
    fleet.runSeconds(10);
    assertRefused(buildIfMatch("write", version));
  }

  @Test
  void countsDeliveryAsWriteOfReceiverButNotReleaseOfItsReceipt() {
    sendCommand("send");
    fleet.runSeconds(10);
    assertThat(node.sendRequest(buildQuery("receiver")).getReply().getVersion()).isEqualTo(2);

    assertRefused(buildIfMatch("write", 0).setId("receiver"));
    assertAccepted(buildIfMatch("write", 1).setId("receiver"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"reject", "read"})
  void keepsTagOfReceiverWhoseHandlerWritesNothing(String handler) {
    node.sendRequest(
        buildCommand("cell").setMethod("forward").setArgument(ByteString.copyFromUtf8(handler)));
    fleet.runSeconds(10);
    assertThat(node.sendRequest(buildQuery("receiver")).getReply().getVersion()).isEqualTo(2);

    assertAccepted(buildIfMatch("write", 0).setId("receiver"));
  }

  @Test
  void keepsTagAfterLockAndUnlockOfRestore() {
    long version = sendCommand("write");
    for (RestorePhase phase : List.of(RestorePhase.RESTORE_LOCKED, RestorePhase.RESTORE_UNLOCKED)) {
      assertAccepted(
          buildCommand("cell")
              .setRestoreStep(RestoreStep.newBuilder().setNumber(1).setPhase(phase)));
    }
    assertThat(node.sendRequest(buildQuery("cell")).getReply().getVersion()).isGreaterThan(version);

    assertAccepted(buildIfMatch("write", version));
  }

  private long sendCommand(String method) {
    return node.sendRequest(buildCommand("cell").setMethod(method)).getReply().getVersion();
  }

  private void assertAccepted(CellRequest.Builder request) {
    assertThat(node.sendRequest(request)).matches(CellResponse::hasReply);
  }

  private void assertRefused(CellRequest.Builder request) {
    assertThat(node.sendRequest(request).getError().getKind())
        .isEqualTo(ErrorKind.PRECONDITION_FAILED);
  }

  private static CellRequest.Builder buildIfMatch(String method, long... versions) {
    return buildCommand("cell")
        .setMethod(method)
        .setPrecondition(
            Precondition.newBuilder()
                .setIfMatch(VersionSet.newBuilder().addAllVersions(Longs.asList(versions))));
  }

  private static ExecutionResult runMethod(CellRequest request, StateSnapshot state) {
    var transaction = new Transaction(state);
    transaction.allowWrites();
    switch (request.getMethod()) {
      case "write" -> transaction.writeKey(ByteString.copyFromUtf8("value"), ByteString.EMPTY);
      case "delete" -> transaction.deleteCell();
      case "send" ->
          Outbox.addMessage(
              transaction,
              OutboxEntry.newBuilder().setType("type").setId("receiver").setMethod("write"));
      case "forward" ->
          Outbox.addMessage(
              transaction,
              OutboxEntry.newBuilder()
                  .setType("type")
                  .setId("receiver")
                  .setMethodBytes(request.getArgument()));
      case "reject" -> {
        return new ExecutionResult.Rejected(ByteString.EMPTY);
      }
      default -> {}
    }
    return new ExecutionResult.Returned(ByteString.EMPTY, transaction.takeMutations());
  }
}
