package io.cellfleet.core.operations.restore;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.OutboxEntry;
import io.cellfleet.core.proto.RestorePhase;
import io.cellfleet.core.proto.RestoreRecord;
import io.cellfleet.core.proto.RestoreRecordUpdate;
import io.cellfleet.core.proto.RestoreReply;
import io.cellfleet.core.storage.restore.RestoreRecordStore;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.CellState;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

class RestoreRunTest {
  /** The long id makes each message key 1 MiB. */
  private static final String ID = "x".repeat(1 << 20);

  private static final CellId CELL = new CellId(CellId.computeHash("shop", ID), "shop", ID);

  /** A fleet whose only cell has 64 pending messages to itself. */
  private static final class StubFleet implements RestoreTarget, RestoreRun.Listener {
    final List<RestorePhase> phases = new ArrayList<>();
    RestoreRecord record = RestoreRecord.getDefaultInstance();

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
      for (int sequence = 1; sequence <= 64; sequence++) {
        reply.addOutboxEntries(
            OutboxEntry.newBuilder().setSequence(sequence).setType(CELL.type()).setId(ID));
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
  void recreatesOnlyAbsentRecord() {
    var fleet = new StubFleet();
    var records = new RestoreRecordWriter(fleet, new SplittableRandom(1));

    assertThat(records.recreateRecord(7).resultNow()).isTrue();
    assertThat(records.recreateRecord(9).resultNow()).isFalse();

    assertThat(fleet.record.getEndedNumber()).isEqualTo(7);
  }
}
