package io.cellfleet.core.operations.restore;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.OutboxEntry;
import io.cellfleet.core.proto.RestorePhase;
import io.cellfleet.core.proto.RestoreRecord;
import io.cellfleet.core.proto.RestoreRecordUpdate;
import io.cellfleet.core.proto.RestoreReply;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.storage.restore.RestoreRecordStore;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.CellState;
import io.cellfleet.core.storage.state.Inbox;
import io.cellfleet.core.storage.state.MessageBalance;
import io.cellfleet.core.storage.state.Transaction;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class RestoreRunTest {
  /** The long id makes each message key 1 MiB. */
  private static final String ID = "x".repeat(1 << 20);

  private static final CellId CELL = new CellId(CellId.computeHash("shop", ID), "shop", ID);

  /** A fleet whose only cell by default has 64 pending messages to itself. */
  private static final class StubFleet implements RestoreTarget, RestoreRun.Listener {
    final List<RestorePhase> phases = new ArrayList<>();
    RestoreRecord record = RestoreRecord.getDefaultInstance();
    int messageCount = 64;
    OptionalLong balance = OptionalLong.empty();
    boolean failsReplacement;

    @Override
    public CompletableFuture<RestoreRecord> readRecord() {
      return completedFuture(record);
    }

    @Override
    public CompletableFuture<RestoreRecord> updateRecord(RestoreRecordUpdate update) {
      record = update.getRecord();
      return completedFuture(record);
    }

    @Override
    public CompletableFuture<Void> sendRequests(
        RequestSource source, BiConsumer<CellId, ByteString> replyHandler) {
      RestoreReply.Builder reply = RestoreReply.newBuilder();
      for (int sequence = 1; sequence <= messageCount; sequence++) {
        reply.addOutboxEntries(
            OutboxEntry.newBuilder().setSequence(sequence).setType(CELL.type()).setId(ID));
      }
      balance.ifPresent(reply::setMessageBalance);
      if (failsReplacement && record.getReplacing()) {
        return CompletableFuture.failedFuture(new IllegalStateException("interrupted"));
      }
      source.produceRequests(request -> {
        phases.add(request.getRestoreStep().getPhase());
        replyHandler.accept(CELL, reply.build().toByteString());
      });
      return completedFuture(null);
    }

    @Override
    public void onLocked(int cellCount) {}

    @Override
    public void onReplaced(CellId cell, long changedKeyCount) {}

    @Override
    public void onEnded() {}
  }

  @Test
  void abortsBeforeFirstReplacementIfOneWouldExceedBodyLimit() {
    var fleet = new StubFleet();
    CellSource backup = handler -> handler.accept(CELL, CellState.EMPTY);
    var options =
        new RestoreOptions(
            "backup",
            _ -> true,
            RestoreOptions.ALL_CELLS,
            /* deleteNewer= */ false,
            /* allowExternalEffects= */ true);

    CompletableFuture<Void> run =
        new RestoreRun(
                new RestorePlan(options, backup),
                backup,
                _ -> {},
                _ -> true,
                fleet,
                new RestoreRecordWriter(fleet, new SplittableRandom(1)),
                fleet)
            .restoreCells(/* minNumber= */ 1);

    assertThat(run.exceptionNow()).isInstanceOf(RestoreException.class);
    assertThat(fleet.phases)
        .containsExactly(RestorePhase.RESTORE_LOCKED, RestorePhase.RESTORE_UNLOCKED);
    assertThat(RestoreRecordStore.isUnfinished(fleet.record)).isFalse();
  }

  @Test
  void refusesSomeCellsIfTheirOwnerReportsNoBalance() {
    var fleet = new StubFleet();

    assertThat(restoreOneCell(fleet, CellState.EMPTY).exceptionNow()).hasMessageContaining("0.4.0");
    assertThat(fleet.phases).doesNotContain(RestorePhase.RESTORE_REPLACED);
  }

  @Test
  void checksBalanceOfOtherBackupWhenItTakesOverInterruptedRun() {
    CellState afterMessage = createStateAfterMessage();
    var fleet = new StubFleet();
    fleet.balance = OptionalLong.of(MessageBalance.readBalance(afterMessage.data()));
    fleet.failsReplacement = true;
    assertThat(restoreOneCell(fleet, afterMessage).exceptionNow()).hasMessage("interrupted");
    fleet.failsReplacement = false;

    assertThat(restoreOneCell(fleet, CellState.EMPTY).exceptionNow())
        .hasMessageContaining("have exchanged messages");
    assertThat(restoreOneCell(fleet, afterMessage)).isCompleted();
  }

  @Test
  void namesAcceptedLossAsPossibleCauseOfRefusal() {
    assertThat(restoreLostCell().exceptionNow()).hasMessageContaining("accept-loss");
  }

  @Test
  @ExpectedToFail(
      value = "KI-91: The message balance of a cell is lost with its writes",
      withExceptions = AssertionError.class)
  void restoresLostCellWhoseOnlyMessagePrecedesBackup() {
    assertThat(restoreLostCell()).isCompleted();
  }

  /** The backup has one message from an unselected cell, and the fleet has an empty cell. */
  private static CompletableFuture<Void> restoreLostCell() {
    var fleet = new StubFleet();
    fleet.balance = OptionalLong.of(0);
    return restoreOneCell(fleet, createStateAfterMessage());
  }

  private static CellState createStateAfterMessage() {
    var transaction = new Transaction(CellState.EMPTY.data());
    transaction.allowWrites();
    Inbox.addReceipt(transaction, "message of an unselected cell");
    var result = new ExecutionResult.Returned(ByteString.EMPTY, transaction.takeMutations());
    return CellState.EMPTY.applyChange(
        CellState.EMPTY.createChange(CELL, CellRequest.getDefaultInstance(), result, 0));
  }

  private static CompletableFuture<Void> restoreOneCell(StubFleet fleet, CellState backupState) {
    fleet.messageCount = 0;
    CellSource backup =
        handler -> {
          handler.accept(CELL, backupState);
          handler.accept(new CellId(1, "shop", "unselected"), CellState.EMPTY);
        };
    var options =
        new RestoreOptions(
            "backup",
            CELL::equals,
            "one cell",
            /* deleteNewer= */ false,
            /* allowExternalEffects= */ false);
    return new RestoreRun(
            new RestorePlan(options, backup),
            backup,
            _ -> {},
            _ -> true,
            fleet,
            new RestoreRecordWriter(fleet, new SplittableRandom(fleet.record.getNumber())),
            fleet)
        .restoreCells(/* minNumber= */ 1);
  }

  @Test
  void recreatesOnlyAbsentRecord() {
    var fleet = new StubFleet();
    var records = new RestoreRecordWriter(fleet, new SplittableRandom(1));

    assertThat(records.recreateRecord(7).resultNow()).isTrue();
    assertThat(records.recreateRecord(9).resultNow()).isFalse();

    assertThat(fleet.record.getEndedNumber()).isEqualTo(7);
  }
}
