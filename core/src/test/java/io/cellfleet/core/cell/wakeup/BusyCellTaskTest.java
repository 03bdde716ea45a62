package io.cellfleet.core.cell.wakeup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.Continuation;
import io.cellfleet.core.proto.StoredOutcome;
import io.cellfleet.core.proto.StoredTask;
import io.cellfleet.core.proto.TaskResult;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.spi.PeerResult;
import io.cellfleet.core.spi.StateSnapshot;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.TaskExecutor;
import io.cellfleet.core.storage.state.Continuations;
import io.cellfleet.core.storage.state.Tasks;
import io.cellfleet.core.storage.state.Transaction;
import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A task with one attempt must run once and succeed, however long its cell takes to store its
 * steps.
 */
class BusyCellTaskTest {
  private static final StoredOutcome SUCCESS =
      StoredOutcome.newBuilder().setResult(ByteString.EMPTY).build();

  private final TestFleet fleet = new TestFleet();
  private final List<StoredOutcome> outcomes = new ArrayList<>();
  private final CompletableFuture<Void> attemptEnded = new CompletableFuture<>();
  private Runnable permitListener = () -> {};
  private int attemptCount;

  @BeforeEach
  void setApplication() {
    fleet.cellMethod = this::runMethod;
    fleet.taskExecutor = new CountingExecutor();
  }

  @AfterEach
  void checkOutcome() {
    assertThat(fleet.environment.invariantViolations).isEmpty();
    assertThat(outcomes).containsExactly(SUCCESS);
    assertThat(attemptCount).isEqualTo(1);
  }

  /** After 12 s, the claim's response has timed out although the claim is applied. */
  @ParameterizedTest
  @ValueSource(ints = {6, 12})
  void runsTaskWhoseClaimCommitsLate(int delaySeconds) {
    TestNode node = fleet.startNode("node");
    attemptEnded.complete(null);
    permitListener =
        () -> {
          permitListener = () -> {};
          CompletableFuture<Void> resumed =
              fleet.environment.scope.sleep(Duration.ofSeconds(delaySeconds));
          node.store =
              (request, pool, timeout) ->
                  (request instanceof StoreRequest.Create create && create.key().startsWith("logs/")
                          ? resumed
                          : CompletableFuture.completedFuture(null))
                      .thenCompose(_ -> fleet.environment.store.send(request, pool, timeout));
        };

    fleet.environment.scope.spawn(
        node.node.handleClientRequest(TestFleet.buildCommand("cell").build()));
    fleet.runSeconds(60);
  }

  @Test
  void runsTaskWhileEveryCommitTakesSixSeconds() {
    TestNode node = fleet.startNode("node");
    attemptEnded.complete(null);
    permitListener =
        () ->
            node.delayStoreRequests(
                Duration.ofSeconds(6),
                request ->
                    request instanceof StoreRequest.Create create
                        && create.key().startsWith("logs/"));

    fleet.environment.scope.spawn(
        node.node.handleClientRequest(TestFleet.buildCommand("cell").build()));
    fleet.runSeconds(60);
  }

  @Test
  void storesResultThatNextOwnerCannotReceiveUntilLongAfterClaimHasExpired() {
    TestNode claimer = fleet.startNode("claimer");
    claimer.sendRequest(TestFleet.buildCommand("cell"));
    fleet.startNode("owner");
    fleet.environment.loop.awaitResult(claimer.node.drain());
    claimer.transport =
        (address, request) ->
            request.hasForward()
                ? CompletableFuture.completedFuture(new PeerResult.Indeterminate("timeout"))
                : fleet.deliverCall(address, request);
    attemptEnded.complete(null);
    fleet.runSeconds(100);
    claimer.transport = fleet::deliverCall;

    fleet.runSeconds(30);
  }

  @Test
  void storesResultOfAttemptThatEndsWhileLastNodeStops() {
    TestNode node = fleet.startNode("node");
    node.sendRequest(TestFleet.buildCommand("cell"));
    fleet.runSeconds(1);
    fleet.environment.scope.schedule(Duration.ofSeconds(4), () -> attemptEnded.complete(null));

    node.stop();
    fleet.startNode("next");
    fleet.runSeconds(40);
  }

  @Test
  void storesResultOfAttemptWhoseCellHasMovedToNodeThatStopsToo() {
    TestNode claimer = fleet.startNode("claimer");
    claimer.sendRequest(TestFleet.buildCommand("cell"));
    TestNode owner = fleet.startNode("owner");
    CompletableFuture<Void> claimerStopped = claimer.node.stop();
    fleet.runSeconds(3);
    fleet.environment.scope.schedule(Duration.ofSeconds(4), () -> attemptEnded.complete(null));

    owner.stop();
    fleet.environment.loop.awaitResult(claimerStopped);
    claimer.kill();
    fleet.startNode("next");
    fleet.runSeconds(40);
  }

  @Test
  void keepsAttemptThatStartsAfterCorrectionOfAllClocksWhileItsCellMoves() {
    TestNode claimer = fleet.startNode("claimer");
    fleet.runSeconds(60);
    fleet.environment.store.dateOffsetSeconds += 600;
    claimer.wallOffsetSeconds += 600;
    fleet.runSeconds(5);
    claimer.sendRequest(TestFleet.buildCommand("cell"));
    TestNode owner = fleet.createNode("owner", 1L << 30);
    owner.wallOffsetSeconds += 600;
    owner.start();
    fleet.environment.loop.awaitResult(claimer.node.drain());
    fleet.runSeconds(5);

    attemptEnded.complete(null);
    fleet.runSeconds(10);
  }

  /** A wrong clock can let the claim expire before the attempt is interrupted. */
  @Test
  void startsNoAttemptBesideRunningOneWhoseClaimHasExpired() {
    fleet.startNode("node").sendRequest(TestFleet.buildCommand("cell"));
    fleet.runSeconds(60);

    attemptEnded.complete(null);
    fleet.runSeconds(5);
  }

  private ExecutionResult runMethod(CellRequest request, StateSnapshot state) {
    var transaction = new Transaction(state);
    transaction.allowWrites();
    if (request.hasContinuation()) {
      outcomes.addAll(request.getContinuation().getInput().getOutcomesList());
    } else {
      StoredTask task =
          Tasks.addTask(
              transaction,
              StoredTask.newBuilder()
                  .setMethod("charge")
                  .setIdempotencyKey("key")
                  .setMaxAttempts(1)
                  .setTimeoutSeconds(20)
                  .setMaxBackoffSeconds(300));
      long sequence =
          Continuations.addContinuation(
              transaction,
              Continuation.newBuilder().setMethod("record"),
              List.of(StoredOutcome.getDefaultInstance()));
      Tasks.setTarget(transaction, task, Continuations.createTarget(sequence, 0));
    }
    return new ExecutionResult.Returned(ByteString.EMPTY, transaction.takeMutations());
  }

  private final class CountingExecutor implements TaskExecutor, TaskExecutor.Permit {
    @Override
    public boolean hasTask(String type, String method) {
      return true;
    }

    @Override
    public Optional<Permit> tryAcquirePermit(String type, String method) {
      permitListener.run();
      return Optional.of(this);
    }

    @Override
    public CompletableFuture<TaskResult> runAttempt(
        String cellId, StoredTask task, Duration timeout) {
      attemptCount++;
      return attemptEnded.thenApply(_ -> TaskResult.newBuilder().setOutcome(SUCCESS).build());
    }

    @Override
    public void release() {}
  }
}
