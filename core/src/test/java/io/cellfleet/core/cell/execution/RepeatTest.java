package io.cellfleet.core.cell.execution;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.FleetNode;
import io.cellfleet.core.proto.CellReply;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.spi.StateSnapshot;
import io.cellfleet.core.storage.state.Transaction;
import io.cellfleet.core.testing.TestEnvironment;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Repeats idempotency keys on one node, in virtual time. */
class RepeatTest {
  private static final long MEMORY_LIMIT_BYTES = 128 << 20;

  private final TestEnvironment environment = new TestEnvironment(1);
  private FleetNode node = startNode();

  @AfterEach
  void checkInvariants() {
    assertThat(environment.invariantViolations).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"write", "reject", "delete"})
  void replaysKeyForTwoMinutesAfterEachReplay(String method) {
    CellReply first = sendCommand(method, "key").getReply();
    for (int index = 0; index < 4; index++) {
      environment.loop.runFor(Duration.ofSeconds(119));
      assertThat(sendCommand(method, "key").getReply())
          .isEqualTo(first.toBuilder().setReplayed(true).build());
    }
  }

  @Test
  void renewedRecordSurvivesRestart() {
    sendCommand("write", "key");
    environment.loop.runFor(Duration.ofSeconds(160));
    sendCommand("write", "key");
    environment.loop.runFor(Duration.ofSeconds(100));
    restartNode();

    CellReply reply = sendCommand("write", "key").getReply();
    assertThat(reply.getReplayed()).isTrue();
    assertThat(reply.getVersion()).isEqualTo(1);
  }

  @Test
  void erasesRenewedRecordOfDeletedCell() {
    for (int index = 0; index < 4; index++) {
      sendCommand("delete", "key");
      environment.loop.runFor(Duration.ofSeconds(119));
    }
    assertThat(isInBucket("result of delete")).isTrue();
    environment.loop.runFor(Duration.ofMinutes(8));
    assertThat(isInBucket("result of delete")).isFalse();
  }

  @Test
  void refusesCommandsAtOneEighthOfMemoryLimit() {
    assertThat(fillRecords()).isEqualTo(16);
  }

  @Test
  void newIncarnationHasRoomBesideRecordsThatAreOldByStoreDate() {
    fillRecords();
    environment.loop.runFor(Duration.ofSeconds(100));
    restartNode();
    assertThat(sendCommand("large", "early").getError().getKind()).isEqualTo(ErrorKind.OVERLOADED);

    environment.loop.runFor(Duration.ofSeconds(100));
    assertThat(sendCommand("large", "late").hasReply()).isTrue();
  }

  /** Returns the number of results of 1 MiB that the cell accepts. */
  private int fillRecords() {
    int count = 0;
    while (count < 100 && sendCommand("large", "key" + count).hasReply()) {
      environment.loop.runFor(Duration.ofMillis(500));
      count++;
    }
    return count;
  }

  private boolean isInBucket(String text) {
    return environment.store.objects.values().stream()
        .anyMatch(object -> object.toStringUtf8().contains(text));
  }

  private void restartNode() {
    environment.loop.awaitResult(node.stop());
    node = startNode();
  }

  private FleetNode startNode() {
    return environment.startNode(
        MEMORY_LIMIT_BYTES,
        (request, state) -> environment.loop.compute(() -> runMethod(request, state)));
  }

  private CellResponse sendCommand(String method, String key) {
    return environment.loop.awaitResult(
        node.handleClientRequest(
            CellRequest.newBuilder()
                .setType("type")
                .setId("id")
                .setMethod(method)
                .setCommand(true)
                .setIdempotencyKey(key)
                .build()));
  }

  private static ExecutionResult runMethod(CellRequest request, StateSnapshot state) {
    ByteString body = ByteString.copyFromUtf8("result of " + request.getMethod());
    var transaction = new Transaction(state);
    transaction.allowWrites();
    switch (request.getMethod()) {
      case "reject" -> {
        return new ExecutionResult.Rejected(body);
      }
      case "delete" -> transaction.deleteCell();
      case "large" -> body = ByteString.copyFrom(new byte[1 << 20]);
      default -> transaction.writeKey(request.getMethodBytes(), ByteString.EMPTY);
    }
    return new ExecutionResult.Returned(body, transaction.takeMutations());
  }
}
