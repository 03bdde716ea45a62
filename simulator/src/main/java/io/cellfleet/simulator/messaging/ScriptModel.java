package io.cellfleet.simulator.messaging;

import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.simulator.history.InvariantViolation;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Applies committed executions to plain maps. Every cell must look as its map does, so a deleted
 * cell reads as empty and has no alarm.
 */
public final class ScriptModel {
  private final AlarmDelivery alarmDelivery;
  private final DeletedBytesPurged deletedBytes;
  private final MessageDelivery messageDelivery = new MessageDelivery();
  private final Map<Integer, CellContent> contentsByExecutionId =
      new HashMap<>(Map.of(0, CellContent.EMPTY));
  private long deletedBalance;

  public ScriptModel(AlarmDelivery alarmDelivery, DeletedBytesPurged deletedBytes) {
    this.alarmDelivery = alarmDelivery;
    this.deletedBytes = deletedBytes;
  }

  /** Checks a fleet whose outboxes are empty, and whose cells hold {@code totalBalance}. */
  public void checkQuiescence(long totalBalance) {
    messageDelivery.requireAllDelivered();
    if (totalBalance + deletedBalance != 0) {
      throw new InvariantViolation(
          getClass(),
          "the total balance is not conserved",
          "total=%d, expected %d".formatted(totalBalance, -deletedBalance));
    }
  }

  void checkContent(String cell, int executionId, CellContent actual) {
    requireEqual(cell, executionId, actual, getContent(executionId));
  }

  private CellContent getContent(int executionId) {
    return Objects.requireNonNull(contentsByExecutionId.get(executionId));
  }

  private void requireEqual(
      String cell, int executionId, CellContent actual, CellContent expected) {
    if (!actual.equals(expected)) {
      throw new InvariantViolation(
          getClass(),
          "a cell differs from the model",
          "cell=%s after execution=%d has %s, expected %s"
              .formatted(cell, executionId, actual, expected));
    }
  }

  void applyExecution(Execution execution) {
    CellContent parent = getContent(execution.parentId());
    long balance = parent.balance() + execution.amount();
    var markers = new TreeMap<>(parent.markers());
    var alarms = new TreeMap<>(parent.alarms());
    CellRequest request = execution.request();
    if (request.hasAlarmName()) {
      alarmDelivery.checkAlarm(execution, alarms.remove(request.getAlarmName()));
    } else if (request.hasDelivery()) {
      messageDelivery.checkDelivery(execution);
    }
    if (execution.script().readsTime()) {
      alarmDelivery.checkCellTime(execution);
    }
    // A handler no longer sees its own alarm.
    requireEqual(
        execution.getCell(),
        execution.parentId(),
        execution.observed(),
        new CellContent(parent.balance(), markers, alarms));
    long dateSeconds = request.getDateSeconds();
    for (Script.Effect effect : execution.script().effects()) {
      switch (effect) {
        case Script.WriteMarker(String key, String marker) -> {
          markers.put(key, marker);
          deletedBytes.recordWrite(execution, marker);
        }
        case Script.SetAlarm(String name, long delaySeconds, Script handler) ->
            alarms.compute(
                name,
                (_, _) ->
                    handler.rejects()
                        ? null
                        : new CellContent.PendingAlarm(handler.id(), dateSeconds + delaySeconds));
        case Script.RescheduleAlarm(String name, long delaySeconds) ->
            alarms.computeIfPresent(
                name,
                (_, alarm) ->
                    new CellContent.PendingAlarm(alarm.scriptId(), dateSeconds + delaySeconds));
        case Script.CancelAlarm(String name) -> alarms.remove(name);
        case Script.SendMessage message -> {
          balance -= message.amount();
          messageDelivery.recordMessage(execution.getCell(), message);
        }
        case Script.DeleteCell() -> {
          deletedBalance += balance;
          balance = 0;
          markers.clear();
          alarms.clear();
          deletedBytes.recordDeletion(execution);
        }
      }
    }
    contentsByExecutionId.put(execution.id(), new CellContent(balance, markers, alarms));
  }
}
