package io.cellfleet.core.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.Acknowledgement;
import io.cellfleet.core.proto.CallOutcome;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.Continuation;
import io.cellfleet.core.proto.ContinuationWithOutcomes;
import io.cellfleet.core.proto.OutboxEntry;
import io.cellfleet.core.proto.PendingReply;
import io.cellfleet.core.proto.StoredOutcome;
import io.cellfleet.core.proto.StoredTask;
import io.cellfleet.core.proto.TaskStep;
import io.cellfleet.core.spi.ExecutionResult;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Salvages random histories of workflows, in which a deletion follows the lost changes. */
class WorkRepairTest {
  private static final CellId CELL = new CellId(7, "type", "id");
  private static final StoredOutcome RESULT =
      StoredOutcome.newBuilder().setResult(ByteString.EMPTY).build();
  private static final long LATE_DATE_SECONDS = 1L << 40;

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<CellChange> changes = new ArrayList<>();
  private CellState state = CellState.EMPTY;

  @Test
  void finishesAllPendingWorkOfCellThatWasDeletedAfterLostChanges() {
    for (int history = 0; history < 2_000; history++) {
      changes.clear();
      state = CellState.EMPTY;
      var salvage = new CellSalvage(CELL);
      runSteps(12);
      changes.forEach(salvage::addChange);
      runSteps(8);
      salvage.addGap();
      changes.clear();
      applyWrites(Transaction::deleteCell);
      runSteps(8);
      changes.forEach(salvage::addChange);

      state = CellState.EMPTY.applyChange(salvage.buildResult(1_000).change().orElseThrow());

      assertThat(state.wakeupDateSeconds()).isEqualTo(PendingWork.computeWakeupDate(state.data()));
      while (state.wakeupDateSeconds() > 0) {
        advanceWork(/* startsWorkflows= */ false);
      }
      assertThat(state.data().countBytes(SystemKeys.OUTBOX_PREFIX, SystemKeys.MESSAGE_BALANCE))
          .isZero();
    }
  }

  @Test
  void writesNothingToConsistentCell() {
    for (int step = 0; step < 500; step++) {
      runSteps(1);
      long version = state.version();

      applyWrites(transaction -> WorkRepair.repairWork(transaction, state.data()));

      assertThat(state.version()).isEqualTo(version);
    }
  }

  private void runSteps(int maxCount) {
    for (int count = random.nextInt(maxCount); count >= 0; count--) {
      if (random.nextInt(5) == 0) {
        PendingReply reply =
            PendingReply.newBuilder().setIdempotencyKey("key" + state.version()).build();
        applyWrites(
            transaction -> startWorkflow(transaction, Continuation.newBuilder().setReply(reply)));
      } else {
        advanceWork(/* startsWorkflows= */ true);
      }
    }
  }

  private void startWorkflow(Transaction transaction, Continuation.Builder continuation) {
    long sequence =
        Continuations.addContinuation(
            transaction, continuation, Collections.nCopies(2, StoredOutcome.getDefaultInstance()));
    Tasks.addTask(
        transaction,
        StoredTask.newBuilder()
            .setMaxAttempts(9)
            .setTarget(Continuations.createTarget(sequence, 0)));
    Outbox.addMessage(
        transaction, OutboxEntry.newBuilder().setTarget(Continuations.createTarget(sequence, 1)));
  }

  /** Takes the next step of a random task, call or ready continuation. */
  private void advanceWork(boolean startsWorkflows) {
    List<Consumer<Transaction>> steps = new ArrayList<>();
    Tasks.streamDueTasks(state.data(), LATE_DATE_SECONDS)
        .forEach(task -> {
          steps.add(transaction -> Tasks.finishTask(transaction, task, RESULT));
          steps.add(transaction -> claimAttempt(transaction, task));
        });
    Outbox.streamEntries(state.data())
        .forEach(entry -> steps.add(transaction -> acknowledgeCall(transaction, entry)));
    Continuations.streamReady(state.data())
        .forEach(
            ready -> steps.add(transaction -> runHandler(transaction, ready, startsWorkflows)));
    if (!steps.isEmpty()) {
      applyWrites(steps.get(random.nextInt(steps.size())));
    }
  }

  private void claimAttempt(Transaction transaction, StoredTask task) {
    Tasks.applyStep(
        transaction,
        state.data(),
        CellRequest.newBuilder()
            .setEarliestDateSeconds(LATE_DATE_SECONDS)
            .setDateSeconds(state.version())
            .setTaskStep(
                TaskStep.newBuilder()
                    .setSequence(task.getSequence())
                    .setClaimId(state.version())
                    .setClaimedAttemptNumber(task.getAttemptNumber() + 1))
            .build());
  }

  private static void acknowledgeCall(Transaction transaction, OutboxEntry entry) {
    Acknowledgement.Builder acknowledgement = Acknowledgement.newBuilder();
    if (entry.getDelivered()) {
      acknowledgement.addReleasedKeys(Outbox.getKey(entry));
    } else {
      acknowledgement
          .addDeliveredKeys(Outbox.getKey(entry))
          .addOutcomes(CallOutcome.newBuilder().setTarget(entry.getTarget()).setOutcome(RESULT));
    }
    Outbox.applyAcknowledgement(transaction, new CellId(0, "sender", "a"), acknowledgement.build());
  }

  private void runHandler(Transaction transaction, Continuation ready, boolean startsWorkflows) {
    ContinuationWithOutcomes input = Continuations.readOutcomes(state.data(), ready);
    assertThat(input.getOutcomesList()).hasSize(2).noneMatch(Continuations::isAwaited);
    if (ready.hasReply()) {
      assertThat(PendingReplies.findFingerprint(state.data(), ready.getReply().getIdempotencyKey()))
          .isPresent();
    }
    Continuations.deleteContinuation(transaction, input);
    if (startsWorkflows && random.nextBoolean()) {
      startWorkflow(transaction, ready.toBuilder());
    }
  }

  private void applyWrites(Consumer<Transaction> writes) {
    var transaction = new Transaction(state.data());
    transaction.allowWrites();
    writes.accept(transaction);
    CellChange change =
        state.createChange(
            CELL,
            CellRequest.getDefaultInstance(),
            new ExecutionResult.Returned(ByteString.EMPTY, transaction.takeMutations()),
            0);
    changes.add(change);
    state = state.applyChange(change);
  }
}
