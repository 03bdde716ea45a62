package io.cellfleet.core.cell.wakeup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellError;
import io.cellfleet.core.proto.CellReply;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.Continuation;
import io.cellfleet.core.proto.Delivery;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.proto.OutboxEntry;
import io.cellfleet.core.proto.StoredOutcome;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.spi.StateSnapshot;
import io.cellfleet.core.storage.state.Continuations;
import io.cellfleet.core.storage.state.Inbox;
import io.cellfleet.core.storage.state.Outbox;
import io.cellfleet.core.storage.state.PendingReplies;
import io.cellfleet.core.storage.state.Transaction;
import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A command that calls the cell "callee", and replies with the outcome's kind. */
class DeferredReplyTest {
  private final TestFleet fleet = new TestFleet();
  private final List<String> calledMethods = new ArrayList<>();
  private ExecutionResult calleeResult = new ExecutionResult.Returned(ByteString.EMPTY, Map.of());

  @BeforeEach
  void setCellMethod() {
    fleet.cellMethod = this::runMethod;
  }

  @AfterEach
  void checkInvariants() {
    assertThat(fleet.environment.invariantViolations).isEmpty();
  }

  @Test
  void answersFirstAttemptAsOriginalAndRepeatAsReplay() {
    TestNode node = fleet.startNode("node");

    CellReply original = node.sendRequest(buildCommand("caller")).getReply();
    CellReply repeat = node.sendRequest(buildCommand("caller")).getReply();

    assertThat(original.getBody().toStringUtf8()).isEqualTo("RESULT");
    assertThat(original.getReplayed()).isFalse();
    assertThat(repeat).isEqualTo(original.toBuilder().setReplayed(true).build());
    assertThat(calledMethods).containsOnlyOnce("call", "handle");
  }

  @Test
  void reportsAppliedCommandWhileCalleeFailsAndRefusesOtherUseOfItsKey() {
    TestNode node = fleet.startNode("node");
    failCallee();

    assertThat(node.sendRequest(buildCommand("caller")).getError())
        .isEqualTo(PendingReplies.REPLY_PENDING);
    // The pending key outlasts the retention of an idempotency record.
    fleet.runSeconds(300);

    assertThat(node.sendRequest(buildCommand("caller")).getError())
        .isEqualTo(PendingReplies.REPLY_PENDING);
    assertThat(node.sendRequest(buildCommand("caller").setMethod("other")).getError().getKind())
        .isEqualTo(ErrorKind.KEY_REUSED);
    calleeResult = new ExecutionResult.Returned(ByteString.EMPTY, Map.of());
    fleet.runSeconds(10);
    assertThat(calledMethods).containsOnlyOnce("handle");
  }

  @Test
  void neverReportsAppliedCommandAsRefusedWhenItsOwnerIsLost() {
    TestNode entry = fleet.startNode("entry");
    TestNode owner = fleet.startNode("owner");
    fleet.runSeconds(30);
    failCallee();
    CompletableFuture<CellResponse> response =
        entry.node.handleClientRequest(buildCommand(fleet.findCellOwnedBy("owner", entry)).build());
    fleet.runSeconds(3);

    entry.delayStoreRequests(Duration.ofMinutes(1), _ -> true);
    owner.kill();

    assertThat(fleet.environment.loop.awaitResult(response).getError())
        .isEqualTo(PendingReplies.REPLY_PENDING);
  }

  @Test
  void answersWaitingClientFromNewOwnerAfterHandoff() {
    TestNode entry = fleet.startNode("entry");
    TestNode owner = fleet.startNode("owner");
    fleet.runSeconds(30);
    failCallee();
    CompletableFuture<CellResponse> response =
        entry.node.handleClientRequest(buildCommand(fleet.findCellOwnedBy("owner", entry)).build());
    fleet.environment.loop.runFor(Duration.ofMillis(500));

    fleet.environment.loop.awaitResult(owner.node.drain());
    calleeResult = new ExecutionResult.Rejected(ByteString.copyFromUtf8("{}"));

    CellReply reply = fleet.environment.loop.awaitResult(response).getReply();
    assertThat(reply.getBody().toStringUtf8()).isEqualTo("PROBLEM");
    assertThat(reply.getOwnerNodeId()).isEqualTo("entry");
    assertThat(reply.getReplayed()).isFalse();
  }

  @Test
  void repeatsRejectionOfCallWithoutRunningCalleeAgain() {
    TestNode node = fleet.startNode("node");
    calleeResult = new ExecutionResult.Rejected(ByteString.copyFromUtf8("{}"));
    CellRequest.Builder delivery =
        TestFleet.buildCommand("callee")
            .setIdempotencyKey("message")
            .setMethod("call")
            .setDelivery(Delivery.newBuilder().setCall(true));
    ByteString outcome = node.sendRequest(delivery).getReply().getBody();

    calleeResult = new ExecutionResult.Returned(ByteString.EMPTY, Map.of());

    assertThat(Inbox.parseOutcome(outcome).hasProblem()).isTrue();
    assertThat(node.sendRequest(delivery).getReply().getBody()).isEqualTo(outcome);
    assertThat(calledMethods).containsExactly("call");
  }

  @Test
  void refusesContinuationBeforeFinalization() {
    fleet.environment.postponesFinalization = true;
    TestNode node = fleet.startNode("node");

    assertThat(node.sendRequest(buildCommand("caller")).getError().getCode())
        .isEqualTo("feature_unavailable");
    fleet.runSeconds(2);

    assertThat(calledMethods).containsExactly("method");
  }

  private void failCallee() {
    calleeResult =
        new ExecutionResult.Failed(CellError.newBuilder().setKind(ErrorKind.CELL_FAILED).build());
  }

  private static CellRequest.Builder buildCommand(String id) {
    return TestFleet.buildCommand(id).setIdempotencyKey("key");
  }

  private ExecutionResult runMethod(CellRequest request, StateSnapshot state) {
    if (!request.getCommand()) {
      return new ExecutionResult.Returned(ByteString.EMPTY, Map.of());
    }
    calledMethods.add(request.getMethod());
    if (request.hasDelivery()) {
      return calleeResult;
    }
    if (request.hasContinuation()) {
      String kind = request.getContinuation().getInput().getOutcomes(0).getKindCase().name();
      return new ExecutionResult.Returned(ByteString.copyFromUtf8(kind), Map.of());
    }
    var transaction = new Transaction(state);
    transaction.allowWrites();
    long sequence =
        Continuations.addContinuation(
            transaction,
            Continuation.newBuilder()
                .setMethod("handle")
                .setReply(PendingReplies.describeCommand(request)),
            List.of(StoredOutcome.getDefaultInstance()));
    Outbox.addMessage(
        transaction,
        OutboxEntry.newBuilder()
            .setType("type")
            .setId("callee")
            .setMethod("call")
            .setTarget(Continuations.createTarget(sequence, 0)));
    return new ExecutionResult.Returned(ByteString.EMPTY, transaction.takeMutations());
  }
}
