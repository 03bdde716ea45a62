package io.cellfleet.simulator.messaging;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.Delivery;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.storage.state.Alarms;
import io.cellfleet.core.storage.state.CellState;
import io.cellfleet.core.storage.state.Outbox;
import io.cellfleet.core.storage.state.Table;
import io.cellfleet.core.storage.state.Transaction;
import io.cellfleet.simulator.environment.DateErrors;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Plays a faulty runtime by hand, to show that each check of scripts can fail. */
class ScriptModelTest {
  private static final String CELL = "cell";
  private static final long DATE_SECONDS = 1_000;

  private Instant trueTime = Instant.ofEpochSecond(DATE_SECONDS);
  private final ScriptCell scriptCell = new ScriptCell(() -> trueTime, _ -> {});
  private final DeletedBytesPurged deletedBytes = new DeletedBytesPurged(new DateErrors());
  private final ScriptModel model =
      new ScriptModel(new AlarmDelivery(new DateErrors()), deletedBytes);
  private final CommittedHistory history = new CommittedHistory(scriptCell, model);
  private Table data = CellState.EMPTY.data();
  private int scriptCount;

  @Test
  void detectsRepeatedAlarm() {
    CellRequest trigger = setAlarm(0);
    fireAlarm(trigger);
    assertThatThrownBy(() -> fireAlarm(trigger)).hasMessageContaining("consumed, cancelled");
  }

  @Test
  void detectsAlarmOfDeletedCell() {
    CellRequest trigger = setAlarm(0);
    runCommand(new Script.DeleteCell());
    assertThatThrownBy(() -> fireAlarm(trigger)).hasMessageContaining("consumed, cancelled");
  }

  @Test
  void detectsEarlyAlarm() {
    CellRequest trigger = setAlarm(1);
    assertThatThrownBy(() -> fireAlarm(trigger)).hasMessageContaining("fired early");
  }

  @Test
  void detectsAlarmRelativeToTimeThatHasPassed() {
    trueTime = trueTime.plusMillis(1);
    assertThatThrownBy(() -> setAlarm(5)).hasMessageContaining("before its delay has passed");
  }

  @Test
  void detectsAlarmRelativeToTimeThatIsFarAhead() {
    trueTime = trueTime.minusSeconds(11);
    assertThatThrownBy(() -> setAlarm(5)).hasMessageContaining("far ahead");
  }

  @Test
  void detectsLostAndRepeatedMessage() {
    CellRequest delivery = sendMessage();
    assertThatThrownBy(() -> model.checkQuiescence(0)).hasMessageContaining("is lost");
    commitRequest(delivery);
    model.checkQuiescence(0);
    assertThatThrownBy(() -> commitRequest(delivery)).hasMessageContaining("twice");
  }

  @Test
  void detectsReorderedMessages() {
    sendMessage();
    CellRequest second = sendMessage();
    assertThatThrownBy(() -> commitRequest(second)).hasMessageContaining("out of order");
  }

  @Test
  void detectsMessageOfUncommittedCommand() {
    CellRequest command = scriptCell.createCommand(CELL, createScript(createMessage()));
    CellRequest delivery = createDelivery(data.applyResult(scriptCell.execute(command, data)));
    assertThatThrownBy(() -> commitRequest(delivery)).hasMessageContaining("did not commit");
  }

  @Test
  void detectsWrongTotalBalanceAfterSenderIsDeleted() {
    CellRequest delivery = sendMessage();
    runCommand(new Script.DeleteCell());
    commitRequest(delivery);
    model.checkQuiescence(ScriptCell.readBalance(data));
    assertThatThrownBy(() -> model.checkQuiescence(0)).hasMessageContaining("not conserved");
  }

  @Test
  void detectsOnlyMarkersFromBeforeDeletion() {
    runCommand(
        new Script.WriteMarker("key", "<marker1>"),
        new Script.DeleteCell(),
        new Script.WriteMarker("key", "<marker2>"));
    deletedBytes.checkObject("layers/a", ByteString.copyFromUtf8("<marker2>"), 0);
    assertThatThrownBy(() ->
            deletedBytes.checkObject("logs/a", ByteString.copyFromUtf8("<marker2><marker1>"), 0))
        .hasMessageContaining("remain under logs/");
  }

  @Test
  void detectsCommitThatBucketReaderMissed() {
    ExecutionResult missed =
        scriptCell.execute(scriptCell.createCommand(CELL, createScript()), data);
    history.closeExecutions();
    assertThatThrownBy(() -> commitResult(missed)).hasMessageContaining("more than BucketReader");
  }

  private CellRequest setAlarm(long delaySeconds) {
    Script handler = createScript();
    runCommand(new Script.SetAlarm("alarm", delaySeconds, handler));
    return scriptCell.createCommand(CELL, handler).toBuilder().setAlarmName("alarm").build();
  }

  private void fireAlarm(CellRequest trigger) {
    var transaction = new Transaction(data);
    transaction.allowWrites();
    Alarms.cancelAlarm(transaction, trigger.getAlarmName());
    data =
        data.applyResult(
            new ExecutionResult.Returned(ByteString.EMPTY, transaction.takeMutations()));
    commitRequest(trigger);
  }

  private CellRequest sendMessage() {
    runCommand(createMessage());
    return createDelivery(data);
  }

  private Script.Effect createMessage() {
    return new Script.SendMessage(CELL, 5, createScript());
  }

  private static CellRequest createDelivery(Table sender) {
    return ScriptCell.createQuery(CELL).toBuilder()
        .setCommand(true)
        .setDelivery(Delivery.getDefaultInstance())
        .setArgument(Outbox.streamEntries(sender).toList().getLast().getArgument())
        .build();
  }

  private Script createScript(Script.Effect... effects) {
    return new Script(scriptCount++, List.of(effects), /* rejects= */ false, 0);
  }

  private void runCommand(Script.Effect... effects) {
    commitRequest(scriptCell.createCommand(CELL, createScript(effects)));
  }

  private void commitRequest(CellRequest request) {
    commitResult(
        scriptCell.execute(request.toBuilder().setDateSeconds(DATE_SECONDS).build(), data));
  }

  private void commitResult(ExecutionResult result) {
    data = data.applyResult(result);
    history.checkStates(Map.of(CELL, new CellState(0, data, CellState.EMPTY.replies(), 0)));
  }
}
