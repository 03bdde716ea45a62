package io.cellfleet.simulator.messaging;

import io.cellfleet.core.proto.OutboxEntry;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.CellState;
import io.cellfleet.core.storage.state.Inbox;
import io.cellfleet.core.storage.state.Outbox;
import io.cellfleet.simulator.history.InvariantViolation;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * A backup has every execution that was committed when it began. Each message that it has sent is
 * either received or will be, exactly once, and it has received no other.
 */
record ConsistentBackup(ScriptCell scriptCell, Map<String, Integer> requiredIdsByCell) {
  void checkCells(Map<String, CellState> states) {
    Set<Integer> executionIds = new TreeSet<>();
    for (CellState state : states.values()) {
      for (int id = scriptCell.observeState(state.data()).executionId();
          id != 0;
          id = scriptCell.getExecution(id).parentId()) {
        executionIds.add(id);
      }
    }
    requiredIdsByCell
        .values()
        .forEach(id ->
            checkCondition(
                executionIds.contains(id),
                "lacks an acknowledged write",
                scriptCell.getExecution(id)));
    List<Execution> executions = executionIds.stream().map(scriptCell::getExecution).toList();
    Set<Integer> deliveredScriptIds = new HashSet<>();
    for (Execution execution : executions) {
      if (execution.senderId() != 0) {
        checkCondition(
            executionIds.contains(execution.senderId()),
            "has received an unsent message",
            execution);
        deliveredScriptIds.add(execution.script().id());
      }
    }
    states.forEach((cell, state) -> {
      for (OutboxEntry entry : listFutureDeliveries(cell, state, states)) {
        checkCondition(
            deliveredScriptIds.add(ScriptCell.parseField(entry.getArgument(), 0)),
            "repeats a message",
            entry);
      }
    });
    for (Execution execution : executions) {
      for (Script.Effect effect : execution.script().effects()) {
        if (effect instanceof Script.SendMessage message && !message.handler().rejects()) {
          checkCondition(
              deliveredScriptIds.contains(message.handler().id()), "loses a message", execution);
        }
      }
    }
  }

  /**
   * Idempotency records do not count, because they may expire before a fleet starts on the copy.
   */
  private static List<OutboxEntry> listFutureDeliveries(
      String cell, CellState state, Map<String, CellState> states) {
    var sender = new CellId(CellId.computeHash(ScriptCell.TYPE, cell), ScriptCell.TYPE, cell);
    return Outbox.streamEntries(state.data())
        .filter(entry -> {
          var receiver =
              new CellState(
                  0,
                  states.getOrDefault(entry.getId(), CellState.EMPTY).data(),
                  CellState.EMPTY.replies(),
                  0);
          return !entry.getDelivered()
              && !Inbox.isReceived(receiver, Inbox.getMessageKey(sender, entry));
        })
        .toList();
  }

  private static void checkCondition(boolean condition, String problem, Object subject) {
    if (!condition) {
      throw new InvariantViolation(
          ConsistentBackup.class, "a backup " + problem, subject.toString());
    }
  }
}
