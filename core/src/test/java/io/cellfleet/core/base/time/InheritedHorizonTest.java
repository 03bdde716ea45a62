package io.cellfleet.core.base.time;

import static io.cellfleet.core.testing.TestFleet.buildCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.storage.state.Transaction;
import io.cellfleet.core.testing.TestEnvironment;
import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A cell whose owner is replaced before it has run for the retention of idempotency records. */
class InheritedHorizonTest {
  private static final ByteString SECRET = ByteString.copyFromUtf8("secret");

  private final TestFleet fleet = new TestFleet();
  private final TestEnvironment environment = fleet.environment;

  @AfterEach
  void checkInvariants() {
    assertThat(environment.invariantViolations).isEmpty();
  }

  @Test
  void erasesDeletedCell() {
    fleet.cellMethod =
        (request, state) -> {
          var transaction = new Transaction(state);
          transaction.allowWrites();
          transaction.deleteCell();
          return request.getMethod().equals("delete")
              ? new ExecutionResult.Returned(SECRET, transaction.takeMutations())
              : TestEnvironment.storeArgument(request);
        };
    TestNode owner = fleet.startNode("node");
    owner.sendRequest(buildCommand("id").setArgument(SECRET));
    owner.sendRequest(buildCommand("id").setMethod("delete"));

    for (int index = 0; index < 4; index++) {
      owner = replaceNode(owner, 145);
    }

    assertThat(environment.store.objects.values())
        .noneMatch(object -> object.toStringUtf8().contains("secret"));
  }

  @Test
  void replaysKeyForTwoMinutesAndExpiresItLater() {
    TestNode owner = fleet.startNode("node");
    fleet.runSeconds(200);
    CellRequest.Builder early = buildCommand("id").setIdempotencyKey("early");
    CellRequest.Builder late = buildCommand("id").setIdempotencyKey("late");
    owner.sendRequest(early);
    owner.sendRequest(late);

    for (int index = 0; index < 3; index++) {
      owner = replaceNode(owner, 30);
    }
    assertThat(owner.sendRequest(early).getReply().getReplayed()).isTrue();
    owner = replaceNode(owner, 125);
    assertThat(owner.sendRequest(late).getError().getCode()).isEqualTo("outcome_expired");
  }

  private TestNode replaceNode(TestNode node, int uptimeSeconds) {
    TestNode successor = fleet.startNode("node");
    node.stop();
    fleet.runSeconds(uptimeSeconds);
    return successor;
  }
}
